package fsclient

import (
	"os"
	"slices"

	"github.com/tallowmere/shotfs/proto/pb"
)

// summarizeFailedSaves returns the summary that lease renewals report for the cluster's status, or nil.
func (c *Client) summarizeFailedSaves() *pb.FailedSaveSummary {
	failures := slices.DeleteFunc(c.ListFailedSaves(), func(failure FailedSave) bool { return failure.IsAbandoned })
	if len(failures) == 0 {
		return nil
	}
	latest := failures[len(failures)-1]
	host, _ := os.Hostname()
	return &pb.FailedSaveSummary{
		Host: []byte(host), Count: uint32(len(failures)),
		LatestPath: []byte(latest.Path), LatestError: []byte(latest.Error), LatestTime: latest.Time.UnixNano(),
	}
}
