"""What the cluster says about itself: status, batches, the audit trail, metrics and log events."""
