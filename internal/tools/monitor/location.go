package monitor

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// FileReport says where the bytes of a file are, and why.
type FileReport struct {
	Path      string           `json:"path"`
	Version   uint64           `json:"version"`
	Size      uint64           `json:"size"`
	Owner     string           `json:"owner"`
	Instances []InstanceReport `json:"instances"`
	// Partial are the locations that hold only some chunks: a large save spreads its off-site copy over several links.
	Partial    []InstanceReport `json:"partial,omitempty"`
	Pending    []string         `json:"pending"`
	ConfinedTo []string         `json:"confined_to,omitempty"`
	Rules      []string         `json:"rules"`
	Aligned    bool             `json:"aligned"`
	Problem    string           `json:"problem,omitempty"`
}

// InstanceReport describes the bytes of a file at one location.
type InstanceReport struct {
	Location string `json:"location"`
	Bytes    uint64 `json:"bytes"`
	Reason   string `json:"reason"`
}

// Field is one labelled line of a report.
type Field struct{ Label, Value string }

// NewFileReport converts the answer of the placement service about path.
func NewFileReport(cluster *config.Cluster, path string, located *pb.FileLocation) FileReport {
	report := FileReport{
		Path: path, Version: located.GetVersionNumber(), Size: located.GetSize(), Owner: cluster.GetLocationName(core.Location(located.GetOwner())),
		Instances: []InstanceReport{}, Pending: cluster.ListLocationNames(core.LocationSet(located.GetMissing())), Rules: append([]string{}, located.GetRules()...),
		Aligned: located.GetMissing()|located.GetSurplus() == 0, Problem: located.GetProblem(),
	}
	if allowed := core.LocationSet(located.GetAllowed()); !allowed.Contains(core.LocationInline) {
		report.ConfinedTo = cluster.ListLocationNames(allowed)
	}
	for _, key := range slices.Sorted(maps.Keys(located.GetBytesByLocation())) {
		location := core.Location(key)
		instance := InstanceReport{cluster.GetLocationName(location), located.GetBytesByLocation()[key], explainInstance(located, location)}
		if core.LocationSet(located.GetInstances()).Contains(location) {
			report.Instances = append(report.Instances, instance)
		} else {
			report.Partial = append(report.Partial, instance)
		}
	}
	return report
}

func explainInstance(located *pb.FileLocation, location core.Location) string {
	switch {
	case core.LocationSet(located.GetSurplus()).Contains(location):
		return "to be dropped"
	case located.GetSize() == 0:
		return "an empty file has no bytes to store"
	case location == core.LocationInline:
		return "small file, held by every site"
	case core.LocationSet(located.GetPlaceOn()).Contains(location):
		return "place_on"
	case located.GetLacksMultiSite():
		return "second failure domain, since the bucket is not multi_site"
	case location == core.Location(located.GetOrigin()):
		return "origin"
	}
	return "second failure domain"
}

// ListFields returns the lines of the report that have a value.
func (r FileReport) ListFields() []Field {
	fields := []Field{{"path", r.Path}}
	if r.Version > 0 {
		fields = append(fields, Field{"version", fmt.Sprintf("%d (%s)", r.Version, config.Size(r.Size))})
	}
	fields = append(fields, Field{"owner", r.Owner})
	for _, instance := range r.Instances {
		fields = append(fields, Field{"instance", fmt.Sprintf("%s (%s)", instance.Location, instance.Reason)})
	}
	for _, instance := range r.Partial {
		fields = append(fields, Field{"partial", fmt.Sprintf("%s, %s (%s)", instance.Location, config.Size(instance.Bytes), instance.Reason)})
	}
	fields = append(fields,
		Field{"pending", strings.Join(r.Pending, ", ")}, Field{"confined to", strings.Join(r.ConfinedTo, ", ")},
		Field{"rules", strings.Join(r.Rules, ", ")}, Field{"problem", r.Problem})
	return slices.DeleteFunc(fields, func(field Field) bool { return field.Value == "" })
}
