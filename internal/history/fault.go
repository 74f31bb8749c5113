package history

import (
	"slices"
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
	// Clients are those whose mount was killed, paused or cut off.
	Clients []int `json:"clients,omitempty"`
	// LosesState means that the sites in Locations were destroyed or restored from a
	// backup, so that unacknowledged changes which only they had seen may be lost.
	LosesState bool `json:"loses_state,omitempty"`
	// Retires means that other sites inherited the directories of Locations.
	Retires bool `json:"retires,omitempty"`
}

const bucketLocation = "bucket"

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

// findAffected returns the locations that were unavailable at some time during operation, and whether its mount was.
func (l outageList) findAffected(operation *Operation) (locations map[string]bool, isMountAffected bool) {
	locations = map[string]bool{}
	for _, outage := range l {
		if outage.start <= operation.End && operation.Start <= outage.end {
			isMountAffected = isMountAffected || slices.Contains(outage.Clients, operation.Client)
			for _, location := range outage.Locations {
				locations[location] = true
			}
		}
	}
	return locations, isMountAffected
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

// losesStateAfter reports whether the site of operation lost its state after operation began.
func (l outageList) losesStateAfter(operation *Operation) bool {
	return slices.ContainsFunc(l, func(outage outage) bool {
		return outage.LosesState && operation.Start <= outage.end && slices.Contains(outage.Locations, operation.Site)
	})
}

func (l outageList) isRetired(site string, at Time) bool {
	return slices.ContainsFunc(l, func(outage outage) bool {
		return outage.Retires && outage.start <= at && slices.Contains(outage.Locations, site)
	})
}
