"""Expected: SIGTERM ends a node that is about to restart itself.

Trigger: a put meets a segment file that has appeared since the start, and an unfinished request delays the restart.
CONTROL=1 has no such file.
"""

from pathlib import Path

from storage_support import *

directory = create_work_directory()
create_fleet(directory, [("robot", "robot", 10**8, None)])
robot = Node(directory, "robot").start()
with socket.create_connection(("127.0.0.1", robot.port)) as connection:
    headers = f"Host: robot\r\nAuthorization: Bearer {robot.token}\r\nContent-Length: 100"
    connection.sendall(f"POST /v1/query HTTP/1.1\r\n{headers}\r\n\r\n{{".encode())
    if not IS_CONTROL:
        Path(robot.bundle, "data/segments/00000000").touch(exist_ok=False)
        robot.put_observation(b"payload")
        require_setup(wait_until(lambda: "RestartRequested" in Path(robot.log_path).read_text(), 10), "a restart")
        require_setup(Path(robot.log_path).read_text().count("started") == 1, "the request to delay the restart")
    robot.process.terminate()
    has_exited = wait_until(lambda: robot.process.poll() is not None, 10)
robot.stop()
finish_case(not has_exited, f"the node has exited within 10 s of SIGTERM: {has_exited}")
