"""The replicated chunk store."""
