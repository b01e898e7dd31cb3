"""Tools that explain lost observations."""
