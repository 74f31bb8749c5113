package meta

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/load"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxRankedCount bounds each list of a pb.SiteLoad.
	maxRankedCount = 100
	// maxResolvedCount bounds the directories whose paths one request reads.
	maxResolvedCount = 4096
	// A report no longer counts once its client has missed a renewal.
	maxLoadAgeTicks = int(2 * core.LeaseRenewInterval / leaseTickInterval)
)

// sanitizeLoad returns a copy of bounded size, or nil for nil.
func sanitizeLoad(report *pb.ClientLoad) *pb.ClientLoad {
	if report == nil {
		return nil
	}
	sanitized := &pb.ClientLoad{Machine: slices.Clone(report.Machine[:min(len(report.Machine), core.MaxMachineNameLength)])}
	for _, source := range report.Sources[:min(len(report.Sources), load.MaxReportSize)] {
		sanitized.Sources = append(sanitized.Sources, &pb.SourceLoad{Uid: source.GetUid(), Directory: source.GetDirectory(), Load: load.Decode(source.GetLoad()).Encode(1)})
	}
	return sanitized
}

// rankLoad sums the reports of a site's clients.
func rankLoad(view *namespace.View, reports []*pb.ClientLoad, request *pb.LoadRequest) *pb.SiteLoad {
	var total load.Amount
	users, machines, directories, paths := load.Ranking[string]{}, load.Ranking[string]{}, load.Ranking[uint64]{}, load.Ranking[string]{}
	for _, report := range reports {
		for _, source := range report.GetSources() {
			amount := load.Decode(source.GetLoad())
			total = total.Add(amount)
			machines.Add(string(report.GetMachine()), amount)
			if source.GetUid() != load.OtherUsers {
				users.Add(strconv.FormatUint(uint64(source.GetUid()), 10), amount)
			}
			if source.GetDirectory() != 0 {
				directories.Add(source.GetDirectory(), amount)
			}
		}
	}
	for _, directory := range directories.ListKeys()[:min(len(directories), maxResolvedCount)] {
		if path, err := view.GetPresentPath(core.InodeID(directory)); err == nil { // It may have expired.
			paths.Add(truncatePath(path, int(request.GetDepth())), directories[directory])
		}
	}
	return &pb.SiteLoad{Total: total.Encode(1), Users: encodeRanking(users), Machines: encodeRanking(machines), Directories: encodeRanking(paths)}
}

// truncatePath returns the ancestor at depth of an absolute path, or the path itself if depth is zero or greater than its own.
func truncatePath(path string, depth int) string {
	if names := strings.Split(path, "/"); depth > 0 && depth < len(names)-1 {
		return strings.Join(names[:depth+1], "/")
	}
	return path
}

func encodeRanking(ranking load.Ranking[string]) (encoded []*pb.NamedLoad) {
	for _, name := range ranking.ListKeys()[:min(len(ranking), maxRankedCount)] {
		encoded = append(encoded, &pb.NamedLoad{Name: []byte(name), Load: ranking[name].Encode(1)})
	}
	return encoded
}

// addUsageStatus sets the fields that only an administrator may see, and that need the namespace.
func (s *server) addUsageStatus(view *namespace.View, request *pb.MetaStatusRequest, status *pb.MetaStatus) {
	if usage, err := view.GetUsage(core.RootInode); err == nil && !usage.GetIncomplete() {
		status.Usage = usage.GetTree()
	}
	if request.GetLoad() != nil && s.leases.Load() != nil {
		status.Load = rankLoad(view, s.getLeaseReport().loads, request.GetLoad())
	}
}
