package metaclient

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const minCatchUpPollInterval, maxCatchUpPollInterval = 20 * time.Millisecond, 200 * time.Millisecond

// Query answers queries from state that includes every change that any client
// of the site had seen when Query was called. The error of a single query is in
// its answer. Every answer was current at the returned Raft index or a later one.
//
// A site that returns from a long cut refuses a version that was written meanwhile until a peer has located its chunks, or it has been superseded.
// Query waits for that until core.OutageTimeout after the first refusal.
func (c *Client) Query(ctx context.Context, queries ...*pb.Query) ([]*pb.Answer, uint64, error) {
	for startTime := time.Now(); ; {
		answers, index, err := c.queryOnce(ctx, queries)
		if !slices.ContainsFunc(answers, awaitsCatchUp) {
			return answers, index, err
		}
		elapsed := time.Since(startTime)
		if elapsed >= core.OutageTimeout || core.Sleep(ctx, min(max(elapsed/4, minCatchUpPollInterval), maxCatchUpPollInterval)) != nil {
			return answers, index, err
		}
	}
}

func awaitsCatchUp(answer *pb.Answer) bool {
	duration := time.Duration(answer.GetError().GetOutageNanoseconds())
	return duration > 0 && duration < core.OutageTimeout
}
