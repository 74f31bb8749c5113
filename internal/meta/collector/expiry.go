package collector

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// A page of the expiry queue yields at most one record. Small pages and the
	// pause between them keep a mass expiry from delaying publishes.
	expiryPageSize     = 256
	expiryPageInterval = 10 * time.Millisecond
	// retentionPolicyKey stores the policy whose keep_versions the expiry queue reflects.
	retentionPolicyKey = "collector/retention-policy"
)

// expirySelector reports whether to submit an entry that this site owns.
type expirySelector func(*namespace.View, namespace.Expiry) (bool, error)

// submitExpiries submits the selected entries of scan.
// The namespace expires or reschedules each by the active policy.
func (c *Collector) submitExpiries(ctx context.Context, scan expiryScan) (result expiryScanResult, _ error) {
	for after := (namespace.Expiry{Time: scan.startTime}); ; {
		var page []namespace.Expiry
		var versions []*pb.Pin
		err := c.options.View(func(view *namespace.View) (err error) {
			page, err = view.ListExpiries(after, scan.endTime, expiryPageSize)
			if err == nil {
				versions, err = c.selectVersions(view, page, scan.isSelected)
			}
			return err
		})
		result.skippedCount += len(page) - len(versions)
		pause := scan.foreignPageInterval
		if err == nil && len(versions) > 0 {
			isOwned := func(expiry namespace.Expiry) bool { return expiry.Owner == c.site }
			dueTime := page[slices.IndexFunc(page, isOwned)].Time
			pause, result.firstSubmittedTime = expiryPageInterval, cmp.Or(result.firstSubmittedTime, dueTime)
			scan.recordLag(time.Since(time.Unix(0, dueTime)))
			_, err = c.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_ExpireVersions{ExpireVersions: &pb.ExpireVersions{Versions: versions}}})
			submittedExpiries.Add(float64(len(versions)))
		}
		if err != nil || len(page) < expiryPageSize {
			if result.firstSubmittedTime == 0 {
				scan.recordLag(0)
			}
			return result, err
		}
		after = page[len(page)-1]
		if err := core.Sleep(ctx, pause); err != nil {
			return result, err
		}
	}
}

func (c *Collector) selectVersions(view *namespace.View, page []namespace.Expiry, isSelected expirySelector) ([]*pb.Pin, error) {
	var versions []*pb.Pin
	for _, expiry := range page {
		if expiry.Owner != c.site {
			continue
		}
		selected, err := isSelected(view, expiry)
		if err != nil {
			return nil, err
		}
		if selected {
			versions = append(versions, &pb.Pin{Inode: uint64(expiry.Inode), VersionNumber: expiry.VersionNumber})
		}
	}
	return versions, nil
}

// applyShortenedRetention moves entries forward after an edit of keep_versions.
// Longer retention needs no pass: the namespace reschedules an entry when it comes due.
func (c *Collector) applyShortenedRetention(ctx context.Context) error {
	var state *pb.SiteState
	previous := &pb.PolicyDocument{}
	err := c.options.View(func(view *namespace.View) (err error) {
		stored, storedErr := view.GetLocalValue(retentionPolicyKey)
		state, err = view.GetSiteState()
		return cmp.Or(storedErr, err, proto.Unmarshal(stored, previous))
	})
	if err != nil || state.GetPolicy().GetRevision() == previous.GetRevision() {
		return err
	}
	if mayChangeRetention(previous, state) {
		if _, err := c.submitExpiries(ctx, expiryScan{endTime: math.MaxInt64, isSelected: isScheduledLate, foreignPageInterval: expiryPageInterval}); err != nil {
			return err
		}
	}
	encoded, err := proto.Marshal(state.GetPolicy())
	if err != nil {
		return err
	}
	values := map[string][]byte{retentionPolicyKey: encoded}
	_, err = c.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_SetLocalValue{SetLocalValue: &pb.SetLocalValue{Values: values}}})
	return err
}

func mayChangeRetention(previous *pb.PolicyDocument, state *pb.SiteState) bool {
	previousRules, previousErr := policy.Parse(previous.GetSource(), state.GetSites())
	rules, err := policy.Parse(state.GetPolicy().GetSource(), state.GetSites())
	if cmp.Or(previousErr, err) != nil || state.GetPolicy().GetRevision() != previous.GetRevision()+1 {
		return true
	}
	hasRetention := (*policy.Rule).HasRetention
	return len(policy.Diff(previousRules.SelectRules(hasRetention), rules.SelectRules(hasRetention)).Rules()) > 0
}

func isScheduledLate(view *namespace.View, expiry namespace.Expiry) (bool, error) {
	retention, err := view.GetRetention(expiry.Inode, expiry.VersionNumber, time.Now().UnixNano())
	return int64(retention) < expiry.Time-expiry.StartTime, err
}
