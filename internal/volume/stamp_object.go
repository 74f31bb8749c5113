package volume

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/s3"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	stampKeyPrefix   = "stamps-v1/" // Followed by the site's ID.
	bucketSampleSize = 32
)

// stampObject is the stampStorage of one site's objects in the bucket.
type stampObject struct {
	network *wan.Network
	site    core.SiteID
}

func (o stampObject) getKey() string { return stampKeyPrefix + strconv.Itoa(int(o.site)) }

func (o stampObject) readStamp(ctx context.Context) (*pb.StoreStamp, error) {
	return wan.HedgeRoutes(ctx, o.network, slices.Values([]wan.Route{{Location: core.LocationBucket}}), func(ctx context.Context, _ wan.Route) (*pb.StoreStamp, error) {
		stamp, err := o.downloadOrCreateStamp(ctx)
		if core.GetKind(err) == core.KindConflict { // A concurrent reader has created it.
			return o.downloadOrCreateStamp(ctx)
		}
		return stamp, err
	})
}

func (o stampObject) downloadOrCreateStamp(ctx context.Context) (*pb.StoreStamp, error) {
	stamp, err := o.downloadStamp(ctx, o.getKey())
	if err == nil && stamp.GetSite() == 0 {
		return stamp, o.addAdoptedIdentity(ctx, stamp)
	}
	condition, isUnstamped := getReplacementCondition(err)
	if !isUnstamped {
		return stamp, err
	}
	stamp, err = o.buildProvisionalStamp(ctx)
	if err != nil || len(stamp.Sample) == 0 {
		return stamp, err
	}
	return stamp, o.uploadStamp(ctx, stamp, condition)
}

// getReplacementCondition reports whether downloadErr shows that the object is missing or undecodable, and how to replace it then.
func getReplacementCondition(downloadErr error) (condition s3.Condition, isUnstamped bool) {
	if errors.Is(downloadErr, errUndecodableStamp) {
		return s3.Unconditional, true
	}
	return s3.IfAbsent, core.GetKind(downloadErr) == core.KindChunkMissing
}

// readStampOfSite returns an empty stamp if site has none, or an undecodable one, which it replaces if it runs.
func (o stampObject) readStampOfSite(ctx context.Context, site core.SiteID) (*pb.StoreStamp, error) {
	o.site = site
	stamp, err := o.downloadStamp(ctx, o.getKey())
	if _, isUnstamped := getReplacementCondition(err); isUnstamped {
		return &pb.StoreStamp{}, nil
	}
	return stamp, err
}

// replaceStamp needs no If-Match, which not every service has. If a deposed leader's
// write overtakes its successor's, the stamp is older, but still a lower bound.
func (o stampObject) replaceStamp(ctx context.Context, previous, stamp *pb.StoreStamp) error {
	return o.network.CallUnlessDown(ctx, wan.Route{Location: core.LocationBucket}, func(ctx context.Context) error {
		current, err := o.downloadStamp(ctx, o.getKey())
		if condition, isUnstamped := getReplacementCondition(err); isUnstamped && previous.GetSite() == 0 {
			return o.uploadStamp(ctx, stamp, condition)
		}
		if err == nil && current.GetSite() == 0 { // previous may have the result of addAdoptedIdentity.
			current.StreamIds, current.WitnessChunkIds = previous.GetStreamIds(), previous.GetWitnessChunkIds()
		}
		if err := cmp.Or(err, checkStampUnchanged(current, previous)); err != nil {
			return err
		}
		return o.uploadStamp(ctx, stamp, s3.Unconditional)
	})
}

func (o stampObject) downloadStamp(ctx context.Context, key string) (*pb.StoreStamp, error) {
	encoded, _, err := o.network.Bucket.GetObject(ctx, key)
	if err != nil {
		return nil, err
	}
	stamp, err := decodeStamp(key, encoded)
	if err != nil {
		err = cmp.Or(o.confirmContent(ctx, key, encoded), err)
	}
	return stamp, err
}

// confirmContent fails unless the object itself is content, and not only one download of it. An undecodable object is replaced.
func (o stampObject) confirmContent(ctx context.Context, key string, content []byte) error {
	repeated, _, err := o.network.Bucket.GetObject(ctx, key)
	if err != nil {
		return err
	}
	for object, err := range o.network.Bucket.ListObjects(ctx, key) {
		if err != nil || object.Key == key && object.Size == int64(len(content)) && bytes.Equal(repeated, content) {
			return err
		}
	}
	return core.Errorf(core.KindCorrupt, "a download of %s has %d bytes that do not match the listed size or a second download", key, len(content))
}

func (o stampObject) uploadStamp(ctx context.Context, stamp *pb.StoreStamp, condition s3.Condition) error {
	encoded, err := protojson.Marshal(stamp)
	if err == nil {
		_, err = o.network.Bucket.PutObject(ctx, o.getKey(), encoded, condition)
	}
	if err == nil {
		_ = o.network.Bucket.DeleteHiddenVersions(ctx, o.getKey()) // The next upload repeats it.
	}
	return err
}

// addAdoptedIdentity gives a stored provisional stamp the identity of a site that has adopted the bucket since.
// That site may have deleted the sampled objects, which this site's namespace then never knows.
func (o stampObject) addAdoptedIdentity(ctx context.Context, provisional *pb.StoreStamp) error {
	for other, err := range o.listStamps(ctx) {
		if err != nil {
			return err
		}
		if other.GetSite() != 0 && len(other.StreamIds) > 0 {
			provisional.StreamIds, provisional.WitnessChunkIds = other.StreamIds, other.WitnessChunkIds
			break
		}
	}
	return nil
}

// listStamps yields the stamps of all sites, except the undecodable ones.
func (o stampObject) listStamps(ctx context.Context) iter.Seq2[*pb.StoreStamp, error] {
	return func(yield func(*pb.StoreStamp, error) bool) {
		for object, err := range o.network.Bucket.ListObjects(ctx, stampKeyPrefix) {
			var stamp *pb.StoreStamp
			if err == nil {
				stamp, err = o.downloadStamp(ctx, object.Key)
			}
			if !errors.Is(err, errUndecodableStamp) && !yield(stamp, err) {
				return
			}
		}
	}
}

// buildProvisionalStamp takes the identity from the stamp of any other site, because
// a bucket belongs to one namespace. Without one it samples the chunks.
func (o stampObject) buildProvisionalStamp(ctx context.Context) (*pb.StoreStamp, error) {
	for other, err := range o.listStamps(ctx) {
		return &pb.StoreStamp{StreamIds: other.GetStreamIds(), WitnessChunkIds: other.GetWitnessChunkIds(), Sample: other.GetSample()}, err
	}
	sample, err := o.network.Bucket.SampleChunks(ctx, bucketSampleSize)
	return &pb.StoreStamp{Sample: sample}, err
}
