package archive

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// bulkTimeout bounds the requests for which no save waits. The others have core.RemoteTimeout.
	bulkTimeout  = 5 * time.Minute
	listPageSize = 1000
)

// keyPrefix is a kind of object.
type keyPrefix string

const (
	segmentPrefix    keyPrefix = "log/"
	checkpointPrefix keyPrefix = "checkpoints/"
	pagePrefix       keyPrefix = "pages/"
)

// formatKey complements sequence, because S3 lists only in ascending order and the newest object is needed first.
func (p keyPrefix) formatKey(sequence uint64) string { return fmt.Sprintf("%s%016x", p, ^sequence) }

func formatPageKey(sequence uint64, index uint32) string {
	return fmt.Sprintf("%s.%08d", pagePrefix.formatKey(sequence), index)
}

// listedObject is an object of the archive. That of a page has the sequence of its checkpoint.
type listedObject struct {
	*pb.ArchiveObject
	sequence uint64
}

func (o listedObject) isFence() bool { return o.GetSize() == 0 }

// store is the site's part of the bucket.
type store struct{ volumes *volumeclient.Client }

func isPageKey(key string) bool { return strings.HasPrefix(key, string(pagePrefix)) }

// getRoutingKey spreads pages over the volumes. All else goes through one, whose connections stay open.
func getRoutingKey(key string) string {
	if isPageKey(key) {
		return key
	}
	return ""
}

// createObject fails with KindConflict if key exists, possibly due to this call. A nil message gives an empty object.
func (s store) createObject(ctx context.Context, key string, message proto.Message) error {
	data, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	timeout := core.RemoteTimeout
	if isPageKey(key) {
		timeout = bulkTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	object := &pb.ArchiveObject{Key: key, Data: data, Paced: isPageKey(key)}
	_, err = volumeclient.CallArchiveStore(ctx, s.volumes, getRoutingKey(key), pb.ArchiveStoreClient.PutArchiveObject, object)
	return err
}

// ensureObject is createObject that accepts an existing object.
func (s store) ensureObject(ctx context.Context, key string, message proto.Message) error {
	if err := s.createObject(ctx, key, message); core.GetKind(err) != core.KindConflict {
		return err
	}
	return nil
}

func (s store) readObject(ctx context.Context, key string, timeout time.Duration, message proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	object, err := volumeclient.CallArchiveStore(ctx, s.volumes, getRoutingKey(key), pb.ArchiveStoreClient.GetArchiveObject, &pb.ArchiveObject{Key: key})
	if err != nil {
		return fmt.Errorf("read %s of the archive: %w", key, err)
	}
	if err := proto.Unmarshal(object.GetData(), message); err != nil {
		return core.Errorf(core.KindCorrupt, "decode %s of the archive: %w", key, err)
	}
	return nil
}

// listObjects yields the objects of one kind, the highest sequence first. An error ends the sequence.
func (s store) listObjects(ctx context.Context, prefix keyPrefix, pageSize int) iter.Seq2[listedObject, error] {
	return func(yield func(listedObject, error) bool) {
		for afterKey, hasMore := "", true; hasMore; {
			page, err := s.listPage(ctx, &pb.ListArchiveObjectsRequest{Prefix: string(prefix), AfterKey: afterKey, Limit: uint32(pageSize)})
			if err != nil {
				yield(listedObject{}, err)
				return
			}
			for _, object := range page {
				afterKey = object.GetKey()
				digits, _, _ := strings.Cut(strings.TrimPrefix(afterKey, string(prefix)), ".")
				if complement, err := strconv.ParseUint(digits, 16, 64); err == nil && !yield(listedObject{object, ^complement}, nil) {
					return
				}
			}
			hasMore = len(page) == pageSize
		}
	}
}

func (s store) listPage(ctx context.Context, request *pb.ListArchiveObjectsRequest) ([]*pb.ArchiveObject, error) {
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	list, err := volumeclient.CallArchiveStore(ctx, s.volumes, "", pb.ArchiveStoreClient.ListArchiveObjects, request)
	return list.GetObjects(), err
}

// deleteBelow deletes every object with a lower sequence than limit, except the fences.
func (s store) deleteBelow(ctx context.Context, limit uint64) error {
	for _, prefix := range []keyPrefix{checkpointPrefix, pagePrefix, segmentPrefix} {
		var obsolete []*pb.ArchiveObject
		for object, err := range s.listObjects(ctx, prefix, listPageSize) {
			if err != nil {
				return err
			}
			if object.sequence < limit && !object.isFence() {
				obsolete = append(obsolete, object.ArchiveObject)
			}
		}
		for batch := range slices.Chunk(obsolete, listPageSize) {
			if err := s.deleteObjects(ctx, batch); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s store) deleteObjects(ctx context.Context, objects []*pb.ArchiveObject) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	_, err := volumeclient.CallArchiveStore(ctx, s.volumes, objects[0].GetKey(), pb.ArchiveStoreClient.DeleteArchiveObjects, &pb.ArchiveObjectList{Objects: objects})
	return err
}
