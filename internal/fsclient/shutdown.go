package fsclient

// WaitForSaves returns once each save in progress is committed or kept as a failed save, and reports whether there was any.
func (c *Client) WaitForSaves() (hasWaited bool) {
	for _, file := range c.drafts.listAll() {
		if file.operations.TryAcquire(1) {
			file.operations.Release(1)
			continue
		}
		file.lock()
		hasWaited = true
		file.unlock()
	}
	return hasWaited
}
