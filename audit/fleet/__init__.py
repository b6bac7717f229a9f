"""The audit of `privmm fleet run`, against a provider whose machines are local processes."""
