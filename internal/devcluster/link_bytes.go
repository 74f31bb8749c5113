package devcluster

import "context"

// CountLinkBytes returns the total that all emulated links have carried.
func (c *Cluster) CountLinkBytes(ctx context.Context) (byteCount int64, err error) {
	status, err := c.GetStatus(ctx)
	for _, link := range status.Links {
		byteCount += link.Bytes
	}
	return byteCount, err
}
