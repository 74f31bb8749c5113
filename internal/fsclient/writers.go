package fsclient

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

type credentialsKey struct{}

// WithCredentials returns a context whose removals, renames and changes of attributes the owner checks for that user. Nil is root.
func WithCredentials(ctx context.Context, credentials *pb.Credentials) context.Context {
	return context.WithValue(ctx, credentialsKey{}, credentials)
}

func getCredentials(ctx context.Context) *pb.Credentials {
	credentials, _ := ctx.Value(credentialsKey{}).(*pb.Credentials)
	return credentials
}

// writerList has the users who have changed a draft. Its commit carries the permissions of each.
type writerList struct {
	mutex      sync.Mutex
	content    []contentWriter
	attributes []*pb.Writer // Of the pending attributes other than times.
}

type contentWriter struct {
	writer      *pb.Writer
	changeCount uint64
}

// RecordWriter precedes the change by writer that raises GetChangeCount to changeCount. It never waits for a commit.
func (f *File) RecordWriter(writer *pb.Writer, changeCount uint64) {
	list := &f.writers
	list.mutex.Lock()
	defer list.mutex.Unlock()
	for index, known := range list.content {
		if known.writer == writer || proto.Equal(known.writer, writer) {
			list.content[index] = contentWriter{writer, max(known.changeCount, changeCount)}
			return
		}
	}
	list.content = append(list.content, contentWriter{writer, changeCount})
}

// recordAttributeWriter precedes the addition of change to the pending attributes. It needs File.mutex.
func (f *File) recordAttributeWriter(ctx context.Context, change *pb.AttributeChange) {
	list, state := &f.writers, f.state.Load()
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if hasOnlyTimes(state.pendingAttributes) {
		list.attributes = nil
	}
	writer := &pb.Writer{Credentials: getCredentials(ctx)}
	if !hasOnlyTimes(change) && !slices.ContainsFunc(list.attributes, func(known *pb.Writer) bool { return proto.Equal(known, writer) }) {
		list.attributes = append(list.attributes, writer)
	}
}

// listWriters returns CommitFile.writers. It has the preconditions of a commit.
func (f *File) listWriters() (writers []*pb.Writer) {
	list := &f.writers
	list.mutex.Lock()
	defer list.mutex.Unlock()
	list.content = slices.DeleteFunc(list.content, func(known contentWriter) bool { return known.changeCount <= f.GetSavedCount() })
	for _, known := range list.content {
		writers = append(writers, known.writer)
	}
	if len(writers) == 0 && f.options.Writer != nil {
		writers = append(writers, f.options.Writer)
	}
	for index, writer := range writers {
		writer = proto.CloneOf(writer)
		if writer.GetCheckedInode() == 0 {
			writer.CheckedInode = f.openedInode
		}
		if f.isRecreated { // No open has checked the permission to create the name.
			writer.DirectoryAccess = unix.W_OK | unix.X_OK
		}
		writers[index] = writer
	}
	if len(writers) > 0 && !hasOnlyTimes(f.pendingAttributes) {
		writers = append(writers, list.attributes...)
	}
	return writers
}
