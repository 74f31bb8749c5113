package monitor

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/load"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// DefaultLoadLimit is the length of each list on the status page, and so bounds the labels of the metrics.
const DefaultLoadLimit = 10

var loadMetric = prometheus.NewDesc("shotfs_cluster_load", "Operations or bytes per second of the ten users, machines and directories with the most load.",
	[]string{"by", "name", "measure"}, nil)

// Load shows who causes the load of the sites that answered. Each list has the largest source first.
type Load struct {
	Total        load.Amount `json:"total"`
	Users        []NamedLoad `json:"users"`
	Machines     []NamedLoad `json:"machines"`
	Directories  []NamedLoad `json:"directories"`
	MissingSites []string    `json:"missing_sites,omitempty"`
}

// NamedLoad is the load of a user, a machine or a directory.
type NamedLoad struct {
	Name string  `json:"name"`
	UID  *uint32 `json:"uid,omitempty"`
	Site string  `json:"site,omitempty"` // Of a machine.
	load.Amount
}

// LoadGroup is one list of a Load.
type LoadGroup struct {
	Kind    string
	Sources []NamedLoad
}

// LoadHeadings are the headings of the columns of NamedLoad.FormatRates.
var LoadHeadings = []string{"Operations", "Read", "Written", "WAN sent", "Remote read"}

// GetLabel returns the name, with the site of a machine.
func (n NamedLoad) GetLabel() string {
	if n.Site == "" {
		return n.Name
	}
	return n.Name + " at " + n.Site
}

// FormatRates returns one text for each of LoadHeadings.
func (n NamedLoad) FormatRates() []string {
	texts := []string{humanize.CommafWithDigits(n.Operations, 1) + "/s"}
	for _, rate := range []float64{n.ReadBytes, n.WrittenBytes, n.WANSentBytes, n.RemoteReadBytes} {
		texts = append(texts, config.Size(rate).String()+"/s")
	}
	return texts
}

// ListGroups returns the users, the machines and the directories.
func (l *Load) ListGroups() []LoadGroup {
	return []LoadGroup{{"user", l.Users}, {"machine", l.Machines}, {"directory", l.Directories}}
}

// requestLeaderStatus returns nil unless a meta node of site answers as its leader.
func requestLeaderStatus(ctx context.Context, endpoint *transport.Endpoint, site config.Site, request *pb.MetaStatusRequest) *pb.MetaStatus {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	nodes := endpoint.Config().ListNodes(site.ID, config.RoleMeta)
	answers := make(chan *pb.MetaStatus, len(nodes))
	for _, node := range nodes {
		go func() {
			var status *pb.MetaStatus
			if connection, err := endpoint.GetConnection(node); err == nil {
				status, _ = pb.NewMetaClient(connection).GetStatus(ctx, request)
			}
			answers <- status
		}()
	}
	for range nodes {
		if answer := <-answers; answer != nil && answer.GetNode() == answer.GetLeader() {
			return answer
		}
	}
	return nil
}

// CollectLoad asks the leaders of sites, and returns up to limit sources of each kind. See pb.LoadRequest for depth.
func CollectLoad(ctx context.Context, endpoint *transport.Endpoint, sites []config.Site, depth uint32, limit int) *Load {
	answers := make([]*pb.SiteLoad, len(sites))
	var group sync.WaitGroup
	for index, site := range sites {
		group.Go(func() {
			answers[index] = requestLeaderStatus(ctx, endpoint, site, &pb.MetaStatusRequest{Load: &pb.LoadRequest{Depth: depth}}).GetLoad()
		})
	}
	group.Wait()
	result, users, machines, directories := &Load{}, load.Ranking[NamedLoad]{}, load.Ranking[NamedLoad]{}, load.Ranking[NamedLoad]{}
	addSources := func(ranking load.Ranking[NamedLoad], sources []*pb.NamedLoad, siteName string) {
		for _, source := range sources {
			ranking.Add(NamedLoad{Name: strings.ToValidUTF8(string(source.GetName()), "\uFFFD"), Site: siteName}, load.Decode(source.GetLoad()))
		}
	}
	for index, answer := range answers {
		if answer == nil {
			result.MissingSites = append(result.MissingSites, sites[index].Name)
		}
		result.Total = result.Total.Add(load.Decode(answer.GetTotal()))
		addSources(users, answer.GetUsers(), "")
		addSources(machines, answer.GetMachines(), sites[index].Name)
		addSources(directories, answer.GetDirectories(), "")
	}
	result.Users, result.Machines, result.Directories = listLargest(users, limit), listLargest(machines, limit), listLargest(directories, limit)
	for index := range result.Users {
		user := &result.Users[index]
		if uid, err := strconv.ParseUint(user.Name, 10, 32); err == nil {
			user.UID, user.Name = new(uint32(uid)), core.GetUserName(uint32(uid))
		}
	}
	return result
}

func listLargest(ranking load.Ranking[NamedLoad], limit int) []NamedLoad {
	largest := append([]NamedLoad{}, ranking.ListKeys()[:min(len(ranking), limit)]...)
	for index, source := range largest {
		largest[index].Amount = ranking[source]
	}
	return largest
}

// CollectMetrics sends five gauges for each source.
func (l *Load) CollectMetrics(metrics chan<- prometheus.Metric) {
	for _, group := range l.ListGroups() {
		for _, source := range group.Sources {
			for measure, rate := range map[string]float64{
				"operations": source.Operations, "read_bytes": source.ReadBytes, "written_bytes": source.WrittenBytes,
				"wan_sent_bytes": source.WANSentBytes, "remote_read_bytes": source.RemoteReadBytes,
			} {
				metrics <- prometheus.MustNewConstMetric(loadMetric, prometheus.GaugeValue, rate, group.Kind, cmp.Or(source.GetLabel(), "unknown"), measure)
			}
		}
	}
}
