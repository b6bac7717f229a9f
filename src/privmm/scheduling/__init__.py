"""Every decision about tasks, shares and buffers. No I/O; the clock is passed in."""
