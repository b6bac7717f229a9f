"""The resumable product of every feature file with every weight file."""
