# The georeference of stored ROS messages

**Problem.** Found by a model that used the bridge as a robot's engineer. A stored `PointCloud2` had only its type and a GPS position. Its coordinates were relative to a datum or a sensor that the archive did not know, and it cannot be changed later.

| Option | Result |
| --- | --- |
| Convert the coordinates | Needs code for each type of message, and the payload would no longer be the original. |
| Store the sensor's pose from TF | The most complete, but we found no wheel of `tf2_ros` for the tests, so it could not have been run. |
| Store the datum, and for another frame the robot's pose from `odometry/global` | Chosen. The sensor's mounting is constant, and the fleet knows it. |

**Cost and limits.** About 80 bytes of properties, or 190 with a pose, and only for messages that name a frame. The pose is the nearest that has arrived, within 0.2 s, and is not interpolated. A message without one is still stored, counted and logged.
The datum has no height.

**Test.** `test_a_message_with_a_frame_gets_a_georeference` in tests/test_ros.py, which fails on 0.4.0.
