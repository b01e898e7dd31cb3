cairn:
  ros__parameters:
    # The origin of the map frame: the datum of navsat_transform_node.
    datum_lat: 68.51
    datum_lon: -149.98
    # The mask is closed when the hazard headers are older than this.
    max_age_s: 10800
    hazard_kinds: [thaw_hole]
    # This also publishes terrain_map. It needs the Python package cairn-client[terrain].
    # max_slope_deg: 10
    observations:
      holes:
        topic: /detected_holes
        type: geometry_msgs/msg/PointStamped
        kind: thaw_hole
        radius_m: 3
      scans:
        topic: /terrain_cloud
        type: sensor_msgs/msg/PointCloud2
        kind: terrain_scan
        radius_m: 60
        min_interval_s: 30
