"""The access state: revocations, exclusions and the policy."""
