"""The network among workers, and the roles that use it: dealing and collecting."""
