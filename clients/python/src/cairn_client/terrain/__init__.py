"""Terrain tiles, and the cost map that is drawn from them. They need the extra `terrain`; see docs/terrain.md.

This module imports nothing, because `frame` and `grid` need only numpy, pyproj and shapely.
"""
