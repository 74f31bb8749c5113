package copies_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// scriptPrelude defines `expect_failure EXIT_CODE MESSAGE ARGUMENTS...`, which runs shotfs.
const scriptPrelude = `umask 022
shotfs() { "$SHOTFS" "$@"; }
expect_failure() { code=0; output=$(shotfs "${@:3}" 2>&1) || code=$?; [[ $code = "$1" && $output = *"$2"* ]]; }
`

func TestCommands(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "setfacl")
	cluster := harness.StartCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(2*time.Millisecond, "lon", "van")})
	// runScript runs script in the test's own directory, without SHOTFS_CONFIG. user may be nil.
	runScript := func(t *testing.T, user *syscall.Credential, script string) {
		t.Helper()
		require.NoError(t, os.MkdirAll(cluster.GetPath("lon", t.Name()), 0o755))
		command := exec.CommandContext(t.Context(), "bash", "-euxc", scriptPrelude+script)
		command.Dir, command.SysProcAttr = cluster.GetPath("lon", t.Name()), &syscall.SysProcAttr{Credential: user}
		command.Env = []string{
			"PATH=" + os.Getenv("PATH"), "SHOTFS=" + cluster.Binary(), "LOCAL=" + t.TempDir(), "MOUNT=" + cluster.GetPath("lon"), "VAN=" + cluster.GetPath("van", t.Name()),
		}
		result := harness.RunCommand(t, command)
		require.Zero(t, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	}

	t.Run("CopyRemoveRestore", func(t *testing.T) {
		runScript(t, nil, `mkdir -p a/b/empty a/readonly; head -c 5000000 /dev/urandom > a/b/frame; echo text > a/readonly/$'name \xff'
			truncate -s 20M a/sparse; touch a/zero; ln -s b a/latest; chmod 555 a/readonly; chmod 4750 a/zero; touch -d 2020-01-01 a/b/frame
			test ! -e copy; shotfs cp a copy --json | grep -q '"files": *5'; diff -r --no-dereference a copy
			test "$(stat -c %a copy/readonly copy/zero | xargs)" = "555 750"; test $(stat -c %Y a/b/frame) = $(stat -c %Y copy/b/frame)
			echo changed > a/b/frame; test $(stat -c %s copy/b/frame) = 5000000
			shotfs cp a/. copy; diff -r a copy
			shotfs cp a/latest/ followed; cmp a/b/frame followed/frame; test ! -L followed
			shotfs cp a/zero followed; test -f followed/zero
			shotfs rm a/latest/; test -f a/b/frame; ln -s b a/latest
			time=$(date -u +%FT%T.%NZ); shotfs sync $VAN; ls -lR $VAN/copy; shotfs rm $VAN/copy; test ! -e $VAN/copy/b; test ! -e $VAN/copy
			shotfs sync .; test ! -e copy; shotfs restore copy --at $time; shotfs sync .; diff -r --no-dereference a copy`)
	})

	t.Run("InvalidInput", func(t *testing.T) {
		runScript(t, nil, `mkdir -p a/b; echo text > a/file; echo text > $LOCAL/file
			expect_failure 2 "inside it" cp a a/b; expect_failure 2 "itself" cp a/file a
			expect_failure 1 "no such file" cp missing b; expect_failure 1 "no such file" cp a missing/b; expect_failure 1 "no such file" rm missing
			expect_failure 1 "another file type" cp a/b a/file; expect_failure 1 "not a directory" cp a/file missing/
			expect_failure 2 "not inside a shotfs mount" cp a $LOCAL; expect_failure 2 "not inside a shotfs mount" rm $LOCAL/file
			shotfs sync $VAN; expect_failure 2 "same mount" cp a $VAN/other
			expect_failure 2 "not inside a shotfs mount" rm $MOUNT; expect_failure 2 "must end in a name" rm a/b/..; expect_failure 2 "must end in a name" rm ""
			cmp a/file $LOCAL/file; test "$(find . | sort | xargs)" = ". ./a ./a/b ./a/file"`)
	})

	t.Run("Certificates", func(t *testing.T) {
		runScript(t, nil, "mkdir -p show/work other; head -c 200000 /dev/urandom | tee show/work/frame > other/frame")
		ctx, root := t.Context(), "/"+t.Name()
		connectClient := func(name string, flags ...string) *client.Client {
			cluster.Run(t, append([]string{"cert", "issue", name, "--site", "lon"}, flags...)...)
			connected, err := client.Connect(ctx, client.Options{ConfigPath: cluster.ConfigPath(), Certificate: name})
			require.NoError(t, err)
			t.Cleanup(func() { connected.Close() })
			return connected
		}
		vendor, reviewer := connectClient("vendor", "--subtree", root+"/show"), connectClient("reviewer", "--read-only")
		require.NoError(t, vendor.Copy(ctx, root+"/show/work", root+"/show/final"))
		require.ErrorIs(t, vendor.Copy(ctx, root+"/other", root+"/show/leak"), os.ErrPermission)
		require.ErrorIs(t, vendor.Copy(ctx, root+"/show/work", root+"/other/leak"), os.ErrPermission)
		require.ErrorIs(t, vendor.RemoveAll(ctx, root), os.ErrPermission)
		require.ErrorIs(t, reviewer.Copy(ctx, root+"/other/frame", root+"/other/leak"), syscall.EROFS)
		require.ErrorIs(t, reviewer.RemoveAll(ctx, root+"/other"), syscall.EROFS)
		runScript(t, nil, `diff -r other show/final; test "$(ls show | xargs)" = "final work"`)
	})

	t.Run("OrdinaryUser", func(t *testing.T) {
		if os.Geteuid() != 0 {
			t.Skip("running a command as another user requires root")
		}
		runScript(t, nil, `chmod 777 .; mkdir -p source/private readonly; mkdir -m 1777 sticky; mkdir -m 777 sticky/open readonly/open; mkdir -m 2770 shared
			for name in source/{public,secret,group,acl,private/file} {readonly,sticky}/{file,open/file} setuid; do echo $name > $name; done
			chmod 700 source/{private,secret,acl}; chmod 640 source/group; chgrp 2000 source/group shared; chmod 4777 setuid
			setfacl -m u:1001:r source/acl; setfacl -d -m u:1002:r shared`)
		runScript(t, &syscall.Credential{Uid: 1001, Gid: 1001, Groups: []uint32{2000}}, `
			expect_failure 1 "may not read it" cp source copy; test "$(find copy -type f | sort | xargs)" = "copy/acl copy/group copy/public"
			(umask 077; shotfs cp source/public own); test $(stat -c %u:%g:%a own) = 1001:1001:600
			shotfs cp source/public shared; test $(stat -c %g shared/public) = 2000; getfacl -n shared/public | grep -q user:1002:r
			shotfs cp own setuid; test $(stat -c %u:%a setuid) = 0:777
			for arguments in "cp source/private leak" "cp source/private/file leak" "cp own readonly" "cp own readonly/file" \
				"rm readonly" "rm readonly/open" "rm sticky" "rm sticky/file" "rm sticky/open" "rm source"; do
				expect_failure 1 "permission denied" $arguments
			done
			for name in source/public {readonly,sticky}/{file,open/file}; do test $(cat $name) = $name; done
			shotfs rm copy; test ! -e copy; test ! -e leak`)
	})
}
