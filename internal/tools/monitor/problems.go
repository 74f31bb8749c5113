package monitor

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/proto/pb"
)

// identifierPattern matches what differs between two reports of one cause: chunk IDs, sizes, ports and node numbers.
var identifierPattern = regexp.MustCompile(`[0-9a-f]{16,}|[0-9]+`)

func (s *Status) addProblemf(format string, arguments ...any) {
	s.Problems = append(s.Problems, fmt.Sprintf(format, arguments...))
}

// groupItems returns the items that have equal keys, in the order of each key's first item.
func groupItems[T any](items []T, getKey func(T) string) [][]T {
	var groups [][]T
	indexByKey := map[string]int{}
	for _, item := range items {
		key := getKey(item)
		if _, found := indexByKey[key]; !found {
			indexByKey[key], groups = len(groups), append(groups, nil)
		}
		groups[indexByKey[key]] = append(groups[indexByKey[key]], item)
	}
	return groups
}

// addSiteProblems says why a site does not serve or does not delete.
func (s *Status) addSiteProblems(site SiteStatus, leader *pb.MetaStatus) {
	if site.State != StateReady {
		s.addProblemf("site %s is %s", site.Name, site.State)
	}
	if refusal := leader.GetServingRefusal(); refusal != "" {
		s.addProblemf("site %s does not serve: %s", site.Name, refusal)
		return
	}
	if !leader.GetStamps().GetOverdue() {
		return
	}
	if refusal := leader.GetStamps().GetDeletionRefusal(); refusal != "" {
		s.addProblemf("site %s deletes nothing: %s", site.Name, refusal)
	}
	for _, refusal := range leader.GetStamps().GetStoreRefusals() {
		s.addProblemf("site %s: %s", site.Name, refusal)
	}
}

// addBucketProblems adds the problem of a site's archive, and one cause of its volumes' failed requests.
func (s *Status) addBucketProblems(site config.Site, leader *pb.MetaStatus, probes Probes) {
	if problem := leader.GetArchive().GetProblem(); problem != "" {
		s.addProblemf("site %s cannot keep its namespace in the bucket: %s", site.Name, problem)
	}
	for _, probe := range probes {
		if cause := probe.Volume.GetBucketError(); cause != "" && probe.Node.Site == site.ID {
			s.addProblemf("requests of site %s to the bucket fail: %s", site.Name, cause)
			return
		}
	}
}

// addNodeProblems adds one problem for each unhealthy state of a site's nodes.
func (s *Status) addNodeProblems(nodes []NodeStatus) {
	for _, group := range groupItems(nodes, func(node NodeStatus) string { return string(node.State) }) {
		if slices.Contains([]State{StateReady, StateDraining, StateRemoved}, group[0].State) {
			continue
		}
		var names []string
		for _, node := range group {
			names = append(names, node.Name)
		}
		s.Problems = append(s.Problems, describeGroup(names, group[0].State))
	}
}

// addLinkProblems adds one problem for each site and unhealthy state of its links.
func (s *Status) addLinkProblems() {
	for _, group := range groupItems(s.Links, func(link LinkStatus) string { return link.From + " " + string(link.State) }) {
		if group[0].State != StateUnreachable && group[0].State != StateRelayed {
			continue
		}
		var names []string
		for _, link := range group {
			names = append(names, link.To)
		}
		s.addProblemf("%s %s to %s", english.PluralWord(len(names), "link", ""), group[0].From, describeGroup(names, group[0].State))
	}
}

func describeGroup(names []string, state State) string {
	return fmt.Sprintf("%s %s %s", strings.Join(names, ", "), english.PluralWord(len(names), "is", "are"), state)
}

// addPlacementProblems adds one problem for each cause.
func (s *Status) addPlacementProblems(siteName string, placement *pb.SitePlacementStatus) {
	if placement.GetFull() {
		s.addProblemf("site %s has no space for more instances", siteName)
	}
	if placement.GetAuditPending() {
		s.addProblemf("site %s has not finished the audit of its instances", siteName)
	}
	getCause := func(problem *pb.FileProblem) string {
		return identifierPattern.ReplaceAllString(problem.GetReason(), "")
	}
	for _, group := range groupItems(placement.GetProblems(), getCause) {
		files := string(group[0].GetPath())
		if len(group) > 1 {
			files += fmt.Sprintf(" and at least %d more", len(group)-1)
		}
		s.addProblemf("site %s cannot align %s: %s", siteName, files, group[0].GetReason())
	}
}
