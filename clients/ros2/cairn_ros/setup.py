from setuptools import setup

setup(
    name="cairn_ros",
    version="0.6.0",
    description="Connects a robot's Cairn node to ROS 2",
    license="MIT",
    packages=["cairn_ros"],
    package_data={"cairn_ros": ["fastdds_profile.xml"]},
    python_requires=">=3.10",
    install_requires=["numpy", "pyproj", "shapely>=2"],
    data_files=[
        ("share/ament_index/resource_index/packages", ["resource/cairn_ros"]),
        ("share/cairn_ros", ["package.xml", "config/example.yaml"]),
    ],
    entry_points={"console_scripts": ["bridge = cairn_ros.bridge:main", "mask_server = cairn_ros.mask_server:main"]},
)
