"""A shard process: it encodes shares, verifies pieces and decodes blocks, as the scheduler commands."""
