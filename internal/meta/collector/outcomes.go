package collector

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// expireSaveOutcomes removes the outcomes that no client has acknowledged within core.SaveOutcomeRetention.
func (c *Collector) expireSaveOutcomes(ctx context.Context) error {
	request := &pb.ExpireSaveOutcomes{BeforeTime: time.Now().Add(-core.SaveOutcomeRetention).UnixNano()}
	isDue, err := namespace.ReadView(c.options.View, func(view *namespace.View) (bool, error) { return view.HasSaveOutcomeBefore(request.GetBeforeTime()) })
	if isDue {
		_, err = c.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_ExpireSaveOutcomes{ExpireSaveOutcomes: request}})
	}
	return err
}
