package namespace

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestCommittedMutationThatPanicsIsRefused(t *testing.T) {
	cluster := newTestCluster(t)
	lon := cluster.lon
	lon.requireSuccess(lon.newSave("/file", "old"))
	commit := lon.newSave("/file", "new")
	commit.Inode, commit.Link, commit.RetryCondition = lon.statPath("/file").Id, nil, &pb.RetryCondition{NameTime: 1}
	coretest.RequireKind(t, core.KindInvalid, SanitizeMutation(lon.newMutation(commit)))
	lon.requireRefusal(core.KindInvalid, commit)
	lon.requireSuccess(lon.newSave("/file", "newer"))
	cluster.requireConvergence()
}

func TestRecordsAreBounded(t *testing.T) {
	lon := newTestCluster(t).lon
	mkdir := lon.newMkdir("/directory")
	mkdir.Link.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, maxRecordSize/2)))
	lon.requireRefusal(core.KindTooLarge, mkdir)
	require.NoError(t, SanitizeMutation(lon.newMutation(mkdir)))
	lon.requireSuccess(mkdir)

	lon.applyPolicy("{match: /directory/**, confine_to: [lon, van]}")
	deepest := lon.makeChain("/chain", 100)
	_, err := lon.submitMutation(lon.newMutation(lon.newRename(deepest, "/directory/moved")))
	coretest.RequireKind(t, core.KindCrossResidency, err)
	require.LessOrEqual(t, len(err.Error()), maxRefusalLength)
}

// makeChain creates the directory top with height levels of long names below it, and returns the deepest path.
func (s *testSite) makeChain(top string, height int) string {
	name, parent := strings.Repeat("d", core.MaxNameLength), s.requireSuccess(s.newMkdir(top)).Inode.Id
	for range height {
		link := &pb.Link{Parent: parent, Name: []byte(name)}
		parent = s.requireSuccess(&pb.CreateInode{Link: link, Inode: s.allocateInode(), Type: pb.FileType_FILE_TYPE_DIRECTORY}).Inode.Id
	}
	return top + strings.Repeat("/"+name, height)
}

func TestMoveKeepsTheWholeTreeWithinTheDepthLimit(t *testing.T) {
	cluster := newTestCluster(t)
	lon, van := cluster.lon, cluster.van
	outer, inner := lon.makeChain("/outer", core.MaxDirectoryDepth-11), van.makeChain("/inner", 10)
	cluster.replicateAll()
	lon.requireRefusal(core.KindNameTooLong, lon.newRename("/inner", outer+"/inner"))
	lon.requireSuccess(lon.newRemove(inner))
	lon.requireSuccess(lon.newRename("/inner", outer+"/inner"))
	lon.makeDirectories("/parent")
	lon.requireRefusal(core.KindNameTooLong, lon.newRename("/outer", "/parent/outer"))
	lon.requireSuccess(lon.newRename(outer+"/inner", "/inner"))
	lon.requireSuccess(lon.newRename("/outer", "/parent/outer"))
}

func TestDeepChangesAtTwoSitesAreOrdered(t *testing.T) {
	cluster := newTestCluster(t)
	lon, van := cluster.lon, cluster.van
	outer := lon.makeChain("/outer", core.MaxDirectoryDepth-maxUnorderedDepth)
	lon.makeDirectories("/shows")
	cluster.replicateAll()
	van.makeChain("/shows/show", maxUnorderedDepth+2)
	lon.requireRefusal(core.KindNameTooLong, lon.newRename("/shows", outer+"/shows"))
	cluster.requireConvergence()
}

// mutationFuzzer replaces fields of valid requests with boundary values, and with values that exist in the namespace.
type mutationFuzzer struct{ *testSite }

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (f mutationFuzzer) newOperation() proto.Message {
	pickPath := func() string { return pickElement(f.random, "/a", "/b", "/c", "/a/a", "/a/b", "/b/a", "/a/a/c") }
	first, second := pickPath(), pickPath()
	id := pickElement(f.random, f.statPath(first).GetId(), f.pickNumber())
	return pickElement[proto.Message](f.random,
		f.newSave(first, "content"), f.newAppend(first, "line"), f.newCommit(first, f.newChunk("frame", lonVanLocations)),
		&pb.CommitFile{Inode: id, Mode: pb.CommitMode_COMMIT_MODE_APPEND, Version: f.newVersion(f.newChunk("line", inlineLocations))},
		f.newCommit(first, f.statPath(pickElement(f.random, first, second)).GetVersion().GetChunks()...),
		f.newMkdir(first), f.newRename(first, second), f.newRemove(first), f.newHardLink(first, second),
		f.newLock(first, pb.LockType_LOCK_TYPE_SHARED, 0, 9), &pb.ReserveName{Link: f.makeLink(first)},
		&pb.SetAttributes{Inode: id, Attributes: &pb.AttributeChange{}}, &pb.Flush{Inode: id},
		&pb.RestoreVersion{Inode: id, VersionNumber: 1, NewVersionId: f.random.Uint64()}, &pb.RestoreEntry{Link: f.makeLink(second), Inode: id},
		&pb.RevertEntry{Link: f.makeLink(second), Inode: id, ExpectedInode: f.statPath(second).GetId(), NewVersionId: f.random.Uint64()},
		&pb.GrantLease{}, &pb.EndLease{}, &pb.SetOwner{Inodes: []uint64{id}, Site: 2}, &pb.SetNodeState{Node: "a"},
	)
}

func (f mutationFuzzer) pickNumber() uint64 {
	numbers := []uint64{0, 1, 2, 3, math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64, uint64(f.now), f.lease.Id, f.statPath("/a").GetId(), f.statPath("/b").GetId()}
	if expiries := mustGet(f.newView().ListExpiries(Expiry{}, math.MaxInt64, 16)); len(expiries) > 0 {
		retainedID := uint64(pickElement(f.random, expiries...).Inode)
		numbers = append(numbers, retainedID, retainedID, retainedID)
	}
	return pickElement(f.random, numbers...)
}

// newValue returns a value of the type of template.
func (f mutationFuzzer) newValue(template protoreflect.Value) protoreflect.Value {
	number, text := f.pickNumber(), pickElement(f.random, "", "a", "b", "..", "a/b", "user.a", core.AccessACLName, "0123456789abcdef")
	switch value := template.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(f.random.IntN(2) == 0)
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case int64:
		return protoreflect.ValueOf(int64(number))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(number))
	case string:
		return protoreflect.ValueOf(text)
	case []byte:
		return protoreflect.ValueOf([]byte(text))
	case protoreflect.Message:
		for range f.random.IntN(4) {
			f.changeField(value)
		}
		return template
	}
	return protoreflect.ValueOf(number)
}

func (f mutationFuzzer) changeField(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	if fields.Len() == 0 {
		return
	}
	switch field := fields.Get(f.random.IntN(fields.Len())); {
	case f.random.IntN(8) == 0 || field.IsMap():
		message.Clear(field)
	case field.IsList():
		if list := message.Mutable(field).List(); list.Len() > 0 && f.random.IntN(4) > 0 {
			list.Set(0, f.newValue(list.Get(0)))
		} else {
			list.Append(f.newValue(list.NewElement()))
		}
	case field.Message() != nil:
		f.newValue(message.Mutable(field))
	default:
		message.Set(field, f.newValue(message.NewField(field)))
	}
}

// FuzzMutations requires that no request of a client is fatal to a replica, or makes the sites diverge.
func FuzzMutations(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		cluster := newTestCluster(t)
		cluster.random = rand.New(rand.NewPCG(seed, 0))
		fuzzer := mutationFuzzer{cluster.lon}
		for range 500 {
			operation := fuzzer.newOperation()
			for range cluster.random.IntN(3) {
				fuzzer.changeField(operation.ProtoReflect())
			}
			mutation := fuzzer.newMutation(operation)
			changesRequestID := cluster.random.IntN(20) == 0
			if changesRequestID {
				fuzzer.changeField(mutation.RequestId.ProtoReflect())
			}
			if SanitizeMutation(mutation) == nil {
				require.NotPanics(t, func() {
					_ = newPlanner(fuzzer.newView(), fuzzer.id, cluster.now).planMutation(proto.CloneOf(mutation))
					_, _ = fuzzer.submitMutation(mutation)
				}, "%v", mutation)
			}
			if changesRequestID || mutation.GetEndLease() != nil {
				fuzzer.endLease()
				fuzzer.renewLease()
			}
		}
		cluster.requireConvergence()
	})
}

func TestPagesAreBoundedByBytes(t *testing.T) {
	const fileCount = 2 * MaxPageSize / core.MaxXattrValueSize
	lon := newTestCluster(t).lon
	for index := range fileCount {
		commit := lon.newSave(fmt.Sprint("/", index), "content")
		commit.Attributes = &pb.AttributeChange{SetXattrs: []*pb.Xattr{{Name: []byte("user.a"), Value: make([]byte, core.MaxXattrValueSize)}}}
		lon.requireSuccess(commit)
	}
	entries, hasMore, err := lon.newView().ListEntries(core.RootInode, nil, fileCount, DetailAttributes)
	require.NoError(t, err)
	require.True(t, hasMore)
	require.LessOrEqual(t, len(entries), fileCount/2)
	history := mustGet(lon.newView().ListNameHistory(&pb.NameHistoryQuery{Directory: rootInode}))
	require.NotEmpty(t, history.Cursor)
	require.LessOrEqual(t, len(history.Intervals), fileCount/2)
}
