package page

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/placement"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// lookupTimeout is below the request timeout of refresh.js.
	lookupTimeout = 6 * time.Second
	// surveyTimeout bounds what each refresh of a directory's summary costs its site's leader.
	surveyTimeout = 1500 * time.Millisecond
	// maxMountPointDepth is the number of leading components of a path that may be a mount point.
	maxMountPointDepth = 8
)

// lookupResult is the answer of one group of connected sites.
type lookupResult struct {
	monitor.View
	Fields []monitor.Field
	Err    error
}

// locatePath asks each view, because a partition's sides have different files.
func (p *Page) locatePath(ctx context.Context, views []monitor.View, query string) []lookupResult {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	results := make([]lookupResult, len(views))
	var group sync.WaitGroup
	for index, view := range views {
		group.Go(func() {
			fields, err := p.describePath(ctx, view.Site.ID, query)
			results[index] = lookupResult{view, fields, err}
		})
	}
	group.Wait()
	return results
}

func (p *Page) describePath(ctx context.Context, site core.SiteID, query string) ([]monitor.Field, error) {
	meta := metaclient.New(p.endpoint, site, metaclient.Options{})
	defer meta.Close()
	filePath, inode, err := resolveQuery(ctx, meta, query)
	if err != nil {
		return nil, err
	}
	service := placement.NewClient(meta)
	located, err := service.LocateFile(ctx, inode.GetId())
	if err != nil {
		return nil, err
	}
	fields := monitor.NewFileReport(p.endpoint.Config(), filePath, located).ListFields()
	if !core.IsDirectory(inode) {
		return fields, nil
	}
	summary, err := summarizeDirectory(ctx, p.endpoint.Config(), service, inode.GetId())
	return append(fields, summary...), err
}

// resolveQuery accepts a pasted path. The monitor does not know where other machines mount, so it
// takes for the mount point the components before the first one that the root directory has.
func resolveQuery(ctx context.Context, meta *metaclient.Client, query string) (string, *pb.Inode, error) {
	filePath := path.Join("/", strings.TrimSpace(query))
	names := strings.Split(filePath, "/")[1:]
	for depth, name := range names[:min(len(names), maxMountPointDepth+1)] {
		if _, err := meta.ResolvePath(ctx, "/"+name, false); core.GetKind(err) != core.KindNotFound {
			filePath = "/" + path.Join(names[depth:]...)
			break
		}
	}
	resolved, err := meta.ResolvePath(ctx, filePath, true)
	if err != nil {
		return "", nil, err
	}
	return filePath, resolved.Inode, nil
}

func summarizeDirectory(ctx context.Context, cluster *config.Cluster, service placement.Client, inode uint64) ([]monitor.Field, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	survey, err := service.SurveyTree(ctx, &pb.SurveyRequest{Inode: inode}, func(*pb.Survey) {})
	if err != nil && ctx.Err() != nil {
		return []monitor.Field{{Label: "total", Value: fmt.Sprintf("not counted within %v; run `shotfs du`", surveyTimeout)}}, nil
	}
	if err != nil {
		return nil, err
	}
	newField := func(label string, usage *pb.FileUsage) monitor.Field {
		return monitor.Field{Label: label, Value: monitor.ConvertUsage(usage).String()}
	}
	fields := []monitor.Field{newField("total", survey.GetTotal())}
	for _, location := range slices.Sorted(maps.Keys(survey.GetLocations())) {
		fields = append(fields, newField(cluster.GetLocationName(core.Location(location)), survey.GetLocations()[location].GetCurrent()))
	}
	return append(fields, newField("not yet aligned", survey.GetMisaligned()), newField("unprotected", survey.GetUnprotected())), nil
}
