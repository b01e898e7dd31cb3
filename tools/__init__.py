"""Tools for developers, which the product does not need."""
