"""The preparation of features and weights for multiplication: options, models and scales."""
