<?xml version="1.0"?>
<package format="3">
  <name>cairn_ros</name>
  <version>0.6.0</version>
  <description>Connects a robot's Cairn node to ROS 2: position, planned path, observations, and a keepout mask</description>
  <maintainer email="cairn@example.org">The Cairn project</maintainer>
  <license>MIT</license>

  <!-- It also needs the Python package cairn-client, from clients/python. -->
  <exec_depend>diagnostic_msgs</exec_depend>
  <exec_depend>geometry_msgs</exec_depend>
  <exec_depend>nav_msgs</exec_depend>
  <exec_depend>python3-numpy</exec_depend>
  <exec_depend>python3-pyproj</exec_depend>
  <exec_depend>python3-shapely</exec_depend>
  <exec_depend>rclpy</exec_depend>
  <exec_depend>sensor_msgs</exec_depend>
  <exec_depend>std_msgs</exec_depend>

  <export>
    <build_type>ament_python</build_type>
  </export>
</package>
