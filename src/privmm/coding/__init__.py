"""The private polynomial code: parameters, masks, encoding, checks and decoding. No I/O."""
