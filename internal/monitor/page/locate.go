package page

import (
	"context"
	"path"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/metaclient"
	"github.com/tallowmere/shotfs/internal/placement"
	"github.com/tallowmere/shotfs/proto/pb"
)

// fileView says where the bytes of a file are.
type fileView struct {
	*pb.FileLocation
	OwnerName string
	Locations []locationView
}

type locationView struct {
	Name             string
	Stored           config.Size
	Missing, Surplus bool
}

func (p *Page) locateFile(ctx context.Context, filePath string) (*fileView, error) {
	siteName, err := p.findReadySite()
	if err != nil {
		return nil, err
	}
	cluster := p.endpoint.Config()
	site, err := cluster.FindSite(siteName)
	if err != nil {
		return nil, err
	}
	meta := metaclient.New(p.endpoint, site.ID, metaclient.Options{})
	defer meta.Close()
	resolved, err := meta.ResolvePath(ctx, path.Join("/", filePath), true)
	if err != nil {
		return nil, err
	}
	located, err := placement.NewClient(meta).LocateFile(ctx, resolved.Inode.GetId())
	if err != nil {
		return nil, err
	}
	view := &fileView{FileLocation: located, OwnerName: cluster.GetLocationName(core.Location(located.GetOwner()))}
	for location := range core.AllLocations.All() {
		row := locationView{
			Name:    cluster.GetLocationName(location),
			Stored:  config.Size(located.GetBytesByLocation()[uint32(location)]),
			Missing: core.LocationSet(located.GetMissing()).Contains(location),
			Surplus: core.LocationSet(located.GetSurplus()).Contains(location),
		}
		if row.Stored > 0 || row.Missing {
			view.Locations = append(view.Locations, row)
		}
	}
	return view, nil
}
