package task

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// fakeNodes implements Nodes, with one directory for every ID.
type fakeNodes struct{}

func (fakeNodes) DescribeNode(uint64) (*pb.Inode, string)   { return &pb.Inode{}, "shots" }
func (fakeNodes) GetPath(uint64) string                     { return "/shots" }
func (fakeNodes) FetchAttributes(uint64) (*pb.Inode, error) { return &pb.Inode{}, nil }

func TestLaterOpenClearsDenial(t *testing.T) {
	for _, test := range []struct {
		name                     string
		deniedFlags, openedFlags uint32
		openedName               string
		expected                 []string
	}{
		{"cp -f replaces the file", unix.O_WRONLY | unix.O_TRUNC, unix.O_WRONLY | unix.O_CREAT, "a", nil},
		{"SQLite opens the database read-only", unix.O_RDWR, unix.O_RDONLY, "a", nil},
		{"a read makes up for no write", unix.O_RDWR | unix.O_TRUNC, unix.O_RDONLY, "a", []string{"open /shots/a"}},
		{"another file", unix.O_RDONLY, unix.O_RDONLY, "b", []string{"open /shots/a"}},
	} {
		detector := &DenialDetector{Tasks: NewTable(&fakeFiles{}), Nodes: fakeNodes{}}
		running := detector.Tasks.StartTask(proc.Self)
		detector.addDenial(fuse.Caller{Pid: proc.Self}, "open", uint64(test.deniedFlags), 2, "a", unix.EACCES)
		detector.RecordOpen(proc.Self, test.openedFlags, 2, test.openedName)
		require.Equal(t, test.expected, listFailures(t, running), test.name)
	}
}

func TestGetCreatingOperation(t *testing.T) {
	for _, test := range []struct {
		operation                     proc.NameOperation
		first, second, name, expected string
	}{
		{proc.NameOpen, "/mnt/shots/a", "", "a", "open"},
		{proc.NameCreate, "a/", "", "a", "creation"},
		{proc.NameLink, "/mnt/b", "/mnt/shots/a", "a", "link"},
		{proc.NameOpen, "/mnt/a/shots/a", "", "a", "open"},
		{proc.NameOpen, "/mnt/shots/a/b", "", "a", ""},
		{proc.NameOpen, "/mnt/shots/a/a", "", "a", ""},
		{proc.NameLink, "/mnt/shots/a", "/mnt/other/a", "a", ""},
		{proc.NameOther, "/mnt/shots/a", "", "a", ""},
		{proc.NameCreate, bytecodeDirectoryName, "", bytecodeDirectoryName, ""},
	} {
		call := proc.Call{Operation: test.operation, Paths: [2]string{test.first, test.second}}
		require.Equal(t, test.expected, getCreatingOperation(call, "shots", test.name), "%+v", test)
	}
}
