package fsclient

import (
	"os"

	"github.com/tallowmere/shotfs/proto/pb"
)

// summarizeFailedSaves returns the summary that lease renewals report for the cluster's status, or nil.
func (c *Client) summarizeFailedSaves() *pb.FailedSaveSummary {
	failed, saveCount := c.failedSaves.findLatestSave()
	if failed == nil {
		return nil
	}
	latest := c.failedSaves.describeSave(failed)
	host, _ := os.Hostname()
	return &pb.FailedSaveSummary{
		Host: []byte(host), Count: uint32(saveCount),
		LatestPath: []byte(latest.Path), LatestError: []byte(latest.Error), LatestTime: latest.Time.UnixNano(),
	}
}
