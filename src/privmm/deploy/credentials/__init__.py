"""The certificate authority and its registry of identities."""
