"""Connects a robot's Cairn node to ROS 2. docs/ros.md is its manual."""
