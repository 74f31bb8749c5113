package filesystem_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestPosixtest(t *testing.T) {
	cluster := harness.StartCluster(t, newClusterOptions())
	for name, test := range posixtest.All {
		t.Run(name, func(t *testing.T) {
			if name == "FcntlFlockLocksFile" {
				t.Skip("expects two fcntl locks of one process to conflict, contrary to POSIX and to local file systems")
			}
			if name != "FdLeak" { // It counts the descriptors of the process.
				t.Parallel()
			}
			test(t, string(createWorkspace(t, cluster).a))
		})
	}
}

func TestPOSIX(t *testing.T) {
	runInParallel(t, testRandomOperations, testStableInodeNumber, testHardLinks, testNanosecondTimes, testXattrs, testSparseFile,
		testSpecialFiles, testNamesAreBytes, testLimits, testStatfs, testExecutable,
		testSupplementaryGroups, testSetgidAndStickyDirectories, testWriteClearsSetuid, testACLInheritance, testACLEnforcement)
}

func testStableInodeNumber(t *testing.T, w workspace) {
	number := w.a.runScript(t, "exec 3> f; stat -c %i f")
	w.a.runScript(t, "echo changed > f; mkdir d; mv f d/g")
	w.remote.syncSite(t)
	require.Equal(t, number+number, w.remote.runScript(t, `stat -c %i d/g; find d -type f -printf '%i\n'`))
}

func testHardLinks(t *testing.T, w workspace) {
	w.a.runScript(t, "echo first > f; mkdir d; ln f d/g")
	w.remote.syncSite(t)
	require.Equal(t, "2\nsecond\n1\n", w.remote.runScript(t, "test f -ef d/g; stat -c %h f; echo second > d/g; cat f; rm f; stat -c %h d/g"))
}

func testNanosecondTimes(t *testing.T, w workspace) {
	w.a.runScript(t, "echo content > f; mkdir d; ln -s f l; touch -h -m -d @1234567890.123456789 f d l; touch -h -a -d @-5 f d l")
	w.remote.syncSite(t)
	require.Equal(t, strings.Repeat("1234567890.123456789 -5\n", 3), w.remote.runScript(t, "stat -c '%.9Y %X' f d l"))
	w.remote.runScript(t, "mv f g; ln g f; chmod 600 f; test ! f -nt d; echo more >> f; test f -nt d")
}

func testXattrs(t *testing.T, w workspace) {
	w.a.runScript(t, "touch f; mkdir d")
	for _, name := range []string{"f", "d"} {
		path, buffer := w.a.getPath(name), make([]byte, 100)
		require.ErrorIs(t, unix.Setxattr(path, "user.shot", nil, unix.XATTR_REPLACE), unix.ENODATA)
		require.NoError(t, unix.Setxattr(path, "user.shot", []byte("sh\x00010"), unix.XATTR_CREATE))
		require.ErrorIs(t, unix.Setxattr(w.b.getPath(name), "user.shot", nil, unix.XATTR_CREATE), unix.EEXIST)
		length, err := unix.Getxattr(w.b.getPath(name), "user.shot", buffer)
		require.NoError(t, err)
		require.Equal(t, "sh\x00010", string(buffer[:length]))
		_, err = unix.Getxattr(path, "user.shot", buffer[:1])
		require.ErrorIs(t, err, unix.ERANGE)
		require.NoError(t, unix.Removexattr(w.b.getPath(name), "user.shot"))
		length, err = unix.Listxattr(path, buffer)
		require.NoError(t, err)
		require.Zero(t, length)
	}
}

func testSparseFile(t *testing.T, w workspace) {
	const dataOffset, size = 50 << 30, 100 << 30
	file := w.a.openFile(t, "f", os.O_RDWR|os.O_CREATE)
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, size))
	_, err := file.WriteAt([]byte("data"), dataOffset)
	require.NoError(t, err)
	requireExtent := func(file *os.File) {
		offset, err := file.Seek(0, unix.SEEK_DATA)
		require.NoError(t, err)
		require.EqualValues(t, dataOffset, offset)
		offset, err = file.Seek(offset, unix.SEEK_HOLE)
		require.NoError(t, err)
		require.LessOrEqual(t, offset, int64(dataOffset+core.MaxChunkSize))
		_, err = file.Seek(offset, unix.SEEK_DATA)
		require.ErrorIs(t, err, unix.ENXIO)
	}
	requireExtent(file)
	require.NoError(t, file.Close())
	requireExtent(w.b.openFile(t, "f", os.O_RDONLY))
	var status unix.Stat_t
	require.NoError(t, unix.Stat(w.b.getPath("f"), &status))
	require.EqualValues(t, size, status.Size)
	require.LessOrEqual(t, status.Blocks*512, int64(core.MaxChunkSize))
}

func testSpecialFiles(t *testing.T, w workspace) {
	for name, fileType := range map[string]uint32{"fifo": unix.S_IFIFO, "regular": unix.S_IFREG, "socket": unix.S_IFSOCK} {
		require.NoError(t, unix.Mknod(w.a.getPath(name), fileType|0o600, 0))
	}
	require.ErrorIs(t, unix.Mknod(w.a.getPath("device"), unix.S_IFCHR, int(unix.Mkdev(1, 3))), unix.EPERM)
	require.Equal(t, "fifo\nregular empty file\nsocket\nmessage\n", w.b.runScript(t, "stat -c %F *; echo message > fifo & cat fifo"))
}

func testNamesAreBytes(t *testing.T, w workspace) {
	const name = "ショット 010\n\xff\xfe.exr"
	w.a.writeFile(t, name, "content")
	w.remote.syncSite(t)
	require.Equal(t, name+"content", w.remote.runScript(t, "printf %s *; cat *"))
}

func testLimits(t *testing.T, w workspace) {
	name := strings.Repeat("n", core.MaxNameLength)
	w.a.writeFile(t, name, "content")
	require.ErrorIs(t, os.WriteFile(w.a.getPath(name+"n"), nil, 0o644), unix.ENAMETOOLONG)
	require.ErrorIs(t, os.Truncate(w.a.getPath(name), core.MaxFileSize+1), unix.EFBIG)
	file := w.a.openFile(t, name, os.O_WRONLY)
	writeString(t, file, "half")
	_, _ = file.WriteAt([]byte("x"), core.MaxFileSize) // The page cache accepts it.
	require.Error(t, file.Close())
	w.a.requireContent(t, name, "content")
}

func testStatfs(t *testing.T, w workspace) {
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(string(w.a), &status))
	require.NotZero(t, status.Bavail)
	require.GreaterOrEqual(t, status.Blocks, status.Bavail)
	require.EqualValues(t, core.MaxNameLength, status.Namelen)
}

func testExecutable(t *testing.T, w workspace) {
	w.a.runScript(t, `cp "$BASH" program`)
	require.Equal(t, "ran\n", w.b.runScript(t, "./program -c 'echo ran'"))
}

// newUserScript is newScript for a user whose primary group has the number uid too.
func (d directory) newUserScript(t *testing.T, script string, uid uint32, groups ...uint32) *exec.Cmd {
	command := d.newScript(t, script)
	command.Dir = "/"
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid, Groups: groups}}
	return command
}

func skipUnlessRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
}

func testSupplementaryGroups(t *testing.T, w workspace) {
	skipUnlessRoot(t)
	w.a.runScript(t, "mkdir d; echo content > d/f; chown 3001:4040 d/f; chmod 640 d/f")
	var groups []uint32
	for group := range uint32(41) { // NFS stops at 16.
		groups = append(groups, 4000+group)
	}
	requireExitCode(t, w.b.newUserScript(t, "cat d/f", 3002, groups...), 0)
	requireExitCode(t, w.b.newUserScript(t, "cat d/f", 3002, groups[:40]...), 1)
	requireExitCode(t, w.b.newUserScript(t, "echo > d/f || chmod 666 d/f || rm -f d/f || touch d/g", 3002, groups...), 1)
	requireExitCode(t, w.b.newUserScript(t, "echo > d/f", 3001), 0)
	require.NoError(t, os.Chmod(w.a.getPath("d"), 0o700))
	requireExitCode(t, w.b.newUserScript(t, "cat d/f", 3001), 1)
}

func testSetgidAndStickyDirectories(t *testing.T, w workspace) {
	skipUnlessRoot(t)
	w.a.runScript(t, "mkdir shared; chgrp 4000 shared; chmod 3777 shared")
	requireExitCode(t, w.a.newUserScript(t, "umask 002; touch shared/f; mkdir shared/d", 3001), 0)
	require.Equal(t, "3001 4000 664\n3001 4000 2775\n", w.b.runScript(t, "stat -c '%u %g %a' shared/f shared/d"))
	requireExitCode(t, w.b.newUserScript(t, "rm -f shared/f || mv shared/f shared/g", 3002, 4000), 1)
	requireExitCode(t, w.b.newUserScript(t, "rm shared/f", 3001), 0)
}

func testWriteClearsSetuid(t *testing.T, w workspace) {
	skipUnlessRoot(t)
	w.a.runScript(t, "echo content | tee append chown overwrite truncate write; chmod 6777 *; chown 3002 chown")
	requireExitCode(t, w.a.newUserScript(t, "echo >> append; : > overwrite; truncate -s 1 truncate; echo 1<> write", 3001), 0)
	require.Equal(t, strings.Repeat("777\n", 5), w.b.runScript(t, "stat -c %a *"))
}

func testACLInheritance(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "setfacl")
	w.a.runScript(t, "mkdir show; setfacl -d -m g:4000:rwx,o::- show; umask 077; mkdir show/d; touch show/d/{f,g,h}; chmod 640 show/d/g; setfacl -b show/d/h")
	w.remote.syncSite(t)
	require.Equal(t, strings.Fields(`
		770 user::rwx group::r-x group:4000:rwx mask::rwx other::---
		660 user::rw- group::r-x group:4000:rwx mask::rw- other::---
		640 user::rw- group::r-x group:4000:rwx mask::r-- other::---
		640 user::rw- group::r-- other::---`),
		strings.Fields(w.remote.runScript(t, "for path in show/d show/d/*; do stat -c %a $path; getfacl -acnE $path; done")))
}

func testACLEnforcement(t *testing.T, w workspace) {
	skipUnlessRoot(t)
	harness.RequirePrograms(t, "setfacl")
	w.a.runScript(t, "touch f; chmod 600 f; setfacl -m u:3001:r f")
	requireExitCode(t, w.b.newUserScript(t, "cat f", 3001), 0)
	requireExitCode(t, w.b.newUserScript(t, "cat f", 3002), 1)
	w.a.runScript(t, "setfacl -x u:3001 -m u:3002:r f")
	requireExitCode(t, w.b.newUserScript(t, "cat f", 3001), 1)
}
