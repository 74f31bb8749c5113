package transport

// GetAcknowledgedBytes reads the socket that IsThrottled reads.
func (c *ObservedConnection) GetAcknowledgedBytes() uint64 {
	return c.latest.Load().readTCPInfo().Bytes_acked
}
