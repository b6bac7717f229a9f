"""The services of a coordinator's main process, which keep the cluster in step with the metadata store."""
