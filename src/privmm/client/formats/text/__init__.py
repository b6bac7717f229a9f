"""The reader of delimited text. Its layout comes from the first lines, and an ambiguous one is refused."""
