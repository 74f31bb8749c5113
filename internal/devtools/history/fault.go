package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Fault is the interval from the injection of a fault to the end of its recovery.
// A fault with neither Locations nor Clients, such as the loss of one node or one
// link, must be invisible to applications, and so permits no error and no delay.
type Fault struct {
	Kind   string    `json:"kind"`
	Target string    `json:"target,omitempty"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	// Locations are the sites, or "bucket", that were down, cut off or without a quorum.
	Locations []string `json:"locations,omitempty"`
	// IsPartition means that the sites in Locations kept running, and so had to serve what they hold.
	IsPartition bool `json:"partition,omitempty"`
	// OfflineTime is when `site offline` returned at the site in Locations. The fault lasts until the mode has ended.
	OfflineTime time.Time `json:"offline,omitzero"`
	// OfflineRequestTime is when that command was started. Without it, the mode may have begun at Start.
	OfflineRequestTime time.Time `json:"offline_request,omitzero"`
	// HoldsArchive means that the bucket in Locations is multi_site, so that reads of what only it holds may fail.
	HoldsArchive bool `json:"holds_archive,omitempty"`
	// VolumeSite is the site of a failed volume, which may have lost its cache.
	VolumeSite string `json:"volume_site,omitempty"`
	// ElectingSite is the site of a failed meta leader. See ElectionTimeout.
	ElectingSite string `json:"electing_site,omitempty"`
	// Clients are those whose mount was killed, paused or cut off.
	Clients []int `json:"clients,omitempty"`
	// LosesState means that the sites in Locations were destroyed or restored from a
	// backup, so that unacknowledged changes which only they had seen may be lost.
	LosesState bool `json:"loses_state,omitempty"`
	// Retires means that other sites inherited the directories of Locations.
	Retires bool `json:"retires,omitempty"`
	// Heir is the site that inherited them. Without it, any site may have.
	Heir string `json:"heir,omitempty"`
}

// validateTimes refuses times that no real fault has, since they could excuse a slow call.
func (f Fault) validateTimes() error {
	if f.Start.IsZero() || f.End.Before(f.Start) {
		return fmt.Errorf("needs a start, and an end that does not precede it: start %v, end %v", f.Start, f.End)
	}
	return nil
}

const bucketLocation = "bucket"

// archivedPathSuffix ends the paths that a workload reads during faults, and that its policy places only in the bucket.
const archivedPathSuffix = "/frames/0"

// affectsArchivedRead reports whether operation reads a file whose only copy may have been unreachable.
func (l outageList) affectsArchivedRead(operation *Operation) bool {
	return (operation.Kind == KindRead || operation.Kind == KindReread) && strings.HasSuffix(operation.Path, archivedPathSuffix) &&
		l.affectsLocation(bucketLocation, func(outage outage) bool { return outage.HoldsArchive })
}

func isSite(location string) bool { return location != bucketLocation }

// outage is a Fault that is widened by the clock uncertainty.
type outage struct {
	Fault
	start, end Time
}

// outageList is sorted by start.
type outageList []outage

func newOutageList(faults []Fault, uncertainty time.Duration) outageList {
	var outages outageList
	for _, fault := range faults {
		if len(fault.Locations)+len(fault.Clients) > 0 {
			outages = append(outages, outage{fault, convertTime(fault.Start).add(-uncertainty), convertTime(fault.End).add(uncertainty)})
		}
	}
	slices.SortFunc(outages, func(a, b outage) int { return a.Start.Compare(b.Start) })
	return outages
}

// selectDuring returns the outages that overlap operation.
func (l outageList) selectDuring(operation *Operation) outageList {
	var overlapping outageList
	for _, outage := range l {
		if outage.start <= operation.End && operation.Start <= outage.end {
			overlapping = append(overlapping, outage)
		}
	}
	return overlapping
}

func (l outageList) affectsClient(client int) bool {
	return slices.ContainsFunc(l, func(outage outage) bool { return slices.Contains(outage.Clients, client) })
}

// affectsLocation reports whether location has an outage that satisfies every one of conditions.
func (l outageList) affectsLocation(location string, conditions ...func(outage) bool) bool {
	return slices.ContainsFunc(l, func(candidate outage) bool {
		return slices.Contains(candidate.Locations, location) &&
			!slices.ContainsFunc(conditions, func(isSatisfied func(outage) bool) bool { return !isSatisfied(candidate) })
	})
}

// stopsSite reports whether site was down or without a quorum, and not only cut off.
func (l outageList) stopsSite(site string) bool {
	return l.affectsLocation(site, func(outage outage) bool { return !outage.IsPartition })
}

// affectsTwoLocationsAtOnce reports whether the outages exceed what the promises tolerate.
func (l outageList) affectsTwoLocationsAtOnce() bool {
	endByLocation := map[string]Time{}
	for _, outage := range l {
		maps.DeleteFunc(endByLocation, func(_ string, end Time) bool { return end < outage.start })
		for _, location := range outage.Locations {
			endByLocation[location] = max(endByLocation[location], outage.end)
		}
		if len(endByLocation) > 1 {
			return true
		}
	}
	return false
}

// findOutageStart returns when the outages of locations began that last until instant, with gaps of less than CallTimeout.
func (l outageList) findOutageStart(instant Time) Time {
	for _, outage := range slices.Backward(l) {
		if len(outage.Locations) > 0 && outage.start < instant && instant < outage.end.add(CallTimeout) {
			instant = outage.start
		}
	}
	return instant
}

// getVisibilityDeadline returns the end of the first VisibilityTimeout after
// seenTime throughout which both sites were available.
func (l outageList) getVisibilityDeadline(seenTime Time, site, otherSite string) Time {
	for _, outage := range l {
		if outage.start <= seenTime.add(VisibilityTimeout) && (slices.Contains(outage.Locations, site) || slices.Contains(outage.Locations, otherSite)) {
			seenTime = max(seenTime, outage.end)
		}
	}
	return seenTime.add(VisibilityTimeout)
}

// losesStateAfter reports whether the site of operation lost its state before P4 required another
// location to have what operation saw: that is, before VisibilityTimeout had passed without any outage.
func (l outageList) losesStateAfter(operation *Operation) bool {
	connectedTime := operation.End
	for _, outage := range l {
		if len(outage.Locations) == 0 || outage.end < operation.Start || outage.start > connectedTime.add(VisibilityTimeout) {
			continue
		}
		if outage.LosesState && slices.Contains(outage.Locations, operation.Site) {
			return true
		}
		connectedTime = max(connectedTime, outage.end)
	}
	return false
}
