package collector

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// A page of the expiry queue yields at most one record. A publish waits behind maxExpiryPagesInFlight of them at most,
	// which sustain ten times the peak while a commit takes 150 ms. Pages start expiryPageInterval apart, or 25,600 entries a second.
	expiryPageSize         = 256
	expiryPageInterval     = 10 * time.Millisecond
	maxExpiryPagesInFlight = 4
	// retentionPolicyKey stores the policy whose keep_versions the expiry queue reflects.
	retentionPolicyKey = "collector/retention-policy"
)

// expirySelector reports whether to submit an entry that this site owns.
type expirySelector func(*namespace.View, namespace.Expiry) (bool, error)

// submitExpiries submits the selected entries of scan.
// The namespace expires or reschedules each by the active policy, so pages may commit in any order.
func (c *Collector) submitExpiries(ctx context.Context, scan expiryScan) (result expiryScanResult, err error) {
	submissions, ctx := errgroup.WithContext(ctx)
	submissions.SetLimit(maxExpiryPagesInFlight)
	defer func() { err = cmp.Or(submissions.Wait(), err) }()
	for after := (namespace.Expiry{Time: scan.startTime}); ; {
		startTime := time.Now()
		page, versions, err := c.readExpiryPage(after, scan)
		if err != nil {
			return result, err
		}
		result.skippedCount, result.readDuration = result.skippedCount+len(page)-len(versions), result.readDuration+time.Since(startTime)
		interval := scan.foreignPageInterval
		if len(versions) > 0 {
			dueTime := page[slices.IndexFunc(page, func(expiry namespace.Expiry) bool { return expiry.Owner == c.site })].Time
			interval, result.firstSubmittedTime = expiryPageInterval, cmp.Or(result.firstSubmittedTime, dueTime)
			scan.recordLag(time.Since(time.Unix(0, dueTime)))
			submissions.Go(func() error {
				_, err := c.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_ExpireVersions{ExpireVersions: &pb.ExpireVersions{Versions: versions}}})
				submittedExpiries.Add(float64(len(versions)))
				return err
			})
		}
		if len(page) < expiryPageSize {
			if result.firstSubmittedTime == 0 {
				scan.recordLag(0)
			}
			return result, nil
		}
		after = page[len(page)-1]
		if err := core.Sleep(ctx, interval-time.Since(startTime)); err != nil {
			return result, err
		}
	}
}

// readExpiryPage returns the entries of scan that follow after, and those of them to submit.
func (c *Collector) readExpiryPage(after namespace.Expiry, scan expiryScan) (page []namespace.Expiry, versions []*pb.Pin, err error) {
	err = c.options.View(func(view *namespace.View) (err error) {
		if page, err = view.ListExpiries(after, scan.endTime, expiryPageSize); err == nil {
			versions, err = c.selectVersions(view, page, scan.isSelected)
		}
		return err
	})
	return page, versions, err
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
