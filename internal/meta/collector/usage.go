package collector

import (
	"cmp"
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// backfillUsage counts what earlier releases stored into the totals of trees. It uses at most half of the apply goroutine's time.
func (c *Collector) backfillUsage(ctx context.Context) error {
	for {
		isNeeded, err := namespace.ReadView(c.options.View, func(view *namespace.View) (bool, error) {
			version, versionErr := view.GetClusterVersion()
			isComplete, err := view.IsUsageComplete()
			return version >= core.ClusterVersion5 && !isComplete, cmp.Or(versionErr, err)
		})
		if err != nil || !isNeeded {
			return err
		}
		startTime := time.Now()
		if _, err := c.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_BackfillUsage{BackfillUsage: &pb.BackfillUsage{}}}); err != nil {
			return err
		}
		if err := core.Sleep(ctx, time.Since(startTime)); err != nil {
			return err
		}
	}
}
