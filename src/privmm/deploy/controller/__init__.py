"""`privmm fleet run`: rents workers while there is work."""
