package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
)

var errMisplaced = errors.New("a chunk is not at exactly the holders")

// RunCold reads shot across the longest link of target, which must be a dev cluster.
// A rule puts the frames at exactly the holderCount sites farthest from the reader;
// without it their off-site copies would spread over all links, the reader's too.
func RunCold(ctx context.Context, target Target, shot ColdShot, holderCount int) (ColdReport, error) {
	if holderCount < 1 || holderCount >= len(target.Sites) {
		return ColdReport{}, core.Errorf(core.KindInvalid, "got %d holders, expected 1 to %d", holderCount, len(target.Sites)-1)
	}
	target.Sites = sortByDistanceToReader(target.Sites)
	shot.Directory = fmt.Sprintf("cold-%016x", rand.Uint64())
	var holders []string
	for _, site := range target.Sites[:holderCount] {
		holders = append(holders, site.Name)
	}
	if err := shot.placeFrames(ctx, target, holders); err != nil {
		return ColdReport{}, fmt.Errorf("place the shot at %v: %w", holders, err)
	}
	report, err := shot.ReadFrames(ctx, target)
	report.Holders = holders
	return report, err
}

// sortByDistanceToReader orders sites by falling round trip to one end of the longest link, which comes last.
func sortByDistanceToReader(sites []Site) []Site {
	reader, farthest := sites[0], sites[0]
	for _, from := range sites {
		for _, to := range sites {
			if from.RoundTrips[to.Name] >= reader.RoundTrips[farthest.Name] {
				reader, farthest = from, to
			}
		}
	}
	return slices.SortedStableFunc(slices.Values(sites), func(a, b Site) int {
		return cmp.Compare(reader.RoundTrips[b.Name], reader.RoundTrips[a.Name])
	})
}

// placeFrames saves the shot and waits until the namespace lists it at exactly the holders.
func (s ColdShot) placeFrames(ctx context.Context, target Target, holders []string) error {
	ctx, cancel := context.WithTimeout(ctx, coldTimeout)
	defer cancel()
	endpoint, err := target.DevCluster.OpenAdminEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	var expected core.LocationSet
	var reader core.SiteID
	for _, site := range endpoint.Config().Sites {
		if slices.Contains(holders, site.Name) {
			expected = expected.With(site.ID.Location())
		} else if site.Name == target.Sites[len(target.Sites)-1].Name {
			reader = site.ID
		}
	}
	meta := metaclient.New(endpoint, reader, metaclient.Options{})
	defer meta.Close()
	rules := fmt.Sprintf("- {match: /cold-*/**, durability: site}\n- {match: /%s/**, place_on: [%s]}\n", s.Directory, strings.Join(holders, ", "))
	if err := target.replacePolicy(ctx, rules); err != nil {
		return err
	}
	if err := s.SaveFrames(ctx, target); err != nil {
		return err
	}
	return retryWhile(ctx, func(err error) bool { return errors.Is(err, errMisplaced) }, func() error { return s.checkLocations(ctx, meta, expected) })
}

func (s ColdShot) checkLocations(ctx context.Context, meta *metaclient.Client, expected core.LocationSet) error {
	for index := range s.FrameCount {
		entry, err := meta.ResolvePath(ctx, "/"+s.getFramePath(index), false)
		if err != nil {
			return err
		}
		for _, chunk := range entry.Inode.GetVersion().GetChunks() {
			if core.GetLocations(chunk) != expected {
				return fmt.Errorf("%s: %w: locations %b, expected %b", s.getFramePath(index), errMisplaced, chunk.GetLocations(), expected)
			}
		}
	}
	return nil
}
