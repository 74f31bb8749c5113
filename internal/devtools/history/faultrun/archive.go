package faultrun

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/tallowmere/shotfs/internal/config"
)

// archiveRule adds to the frame that workload.Policy evicts, which is soon overwritten, half of those that only the audit reads.
const archiveRule = "- {match: '/faults-*/*/frames/permanent-*[0-4]', place_on: bucket, evict_origin: true}\n"

func (r *run) declareMultiSiteBucket(ctx context.Context, policy string) error {
	err := r.cluster.UpdateConfig(func(draft *config.Cluster) { draft.Bucket.Redundancy = config.RedundancyMultiSite })
	return errors.Join(err, r.applyPolicy(ctx, policy+archiveRule))
}

// countArchivedFiles returns the number of files that only the bucket holds.
func (r *run) countArchivedFiles(ctx context.Context) (int64, error) {
	var report struct{ Archived struct{ Files int64 } }
	err := r.retryStep(ctx, func(ctx context.Context) error {
		output, err := r.runCommand(ctx, "du", "--json")
		return errors.Join(err, json.Unmarshal(output, &report))
	})
	return report.Archived.Files, err
}
