# The ROS track grows on unverified ground only after a departure

Supersedes the rule of the track in [ros-retreat](ros-retreat.md). Found by testers (models), on real processes.

**How it showed.** With a failed check and fixes of 0.3 m noise, a robot that drove only on open cells advanced 12 to 17 m in 70 s. A standing robot whose fix slewed 30 m away at 20 m/s opened the whole corridor.
Noise alone opened 39 m² around a standing robot.

**Cause.** One fix off the track counted as proof that the robot was driven by hand, and opened another half width. Any step below the track's width was joined whatever its duration, which is 30 m/s at 10 Hz.

**Decision.** The track is built from medians of 0.5 s, and speed is measured over 1 s. On unverified ground it grows only when three samples in a row lie beyond its edge by a width and by four standard deviations, stated or measured.
After that, or after verified ground, it may grow once more, to where the robot stops, so that the robot's own cell is open.

| Option | Result |
| --- | --- |
| Never extend while the check fails | By reading: a robot that brakes at the failure, or is driven by hand, stands on a closed cell. |
| Extend, but open nothing ahead of the robot | By reading: its own cell must open, so noise still advances it, a cell at a time. |
| A narrow link from the track to the robot | By reading: the robot creeps along it to the threshold. Any rule without a gap between "on the track" and "departed" can be repeated without limit. |
| Extend at the stop only if the robot's cell is closed | Simulated: a robot that stopped on the last cell's edge had no margin. It now counts from a quarter of the width beyond the end. |
| A stop is a movement below 0.375 m in 2 s | Simulated: with 1.2 m of noise at 1 Hz a standing robot seldom met that, and the extension came much later. The limit now includes a standard deviation. |
| A departure, and one extension at the stop | Chosen. On real processes the same robot advanced 1.0 and 2.5 m, the corridor stayed closed, and in simulation a standing robot opens nothing. |

**Tests.** tests/test_ros_track.py, with simulated time. The tests of the track in tests/test_ros.py drove at 6.7 m/s, which the promised limit excludes, and now drive at 2.5 m/s.

**Cost and limits.** A robot that is driven by hand less than 3 m beyond the edge stays on a closed cell. A jump of the fix removes about 2 s of the track.
In 20 simulated manual drives each, at 1 and 10 Hz, noise of up to 0.3 m left no track broken and no robot on a closed cell. With 1 m, 8 and 1 tracks had a gap, and 2 and 5 robots stood on a closed cell.
Following the mask afterwards, none advanced over 3.5 m in 100 s.
Noise on verified ground still widens the track. A slow drift beyond the margin, from a receiver that understates its noise, cannot be told from a drive.
An update with 1,000 hazards and 600 m of track takes 22 to 31 ms of CPU time, against 57 to 76 ms before (three alternating runs, simulated node, loaded host).
