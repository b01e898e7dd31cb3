"""Tools that show where the time of a run goes."""
