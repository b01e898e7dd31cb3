"""A black-box audit of a real cluster. It shares no code with the product, its clients or its checker."""
