package filesystem_test

import (
	_ "embed"
	"fmt"
	"image"
	"image/png"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

//go:embed testdata/scene.py
var sceneScript string

const (
	blenderCommand = "blender --background --factory-startup -noaudio --threads 2 --python-exit-code 1"
	ffmpegCommand  = "ffmpeg -nostdin -y -v error -xerror"
)

func TestApplications(t *testing.T) {
	runInParallel(t, testShotDelivery, testBlenderPlaceholders, testOpenImageIO, testFFmpegFaststart,
		testCopyTools, testGit, testSQLiteAcrossSites, testSQLiteWALOnOneMount, testFio)
}

// writeTexture saves new noise as texture.png.
func (d directory) writeTexture(t *testing.T) {
	texture := image.NewGray(image.Rect(0, 0, 512, 512))
	copy(texture.Pix, generateContent(len(texture.Pix)))
	var encoded strings.Builder
	require.NoError(t, png.Encode(&encoded, texture))
	d.writeFile(t, "texture.png", encoded.String())
}

func (d directory) createScene(t *testing.T) {
	harness.RequirePrograms(t, "blender")
	d.writeTexture(t)
	d.writeFile(t, "scene.py", sceneScript)
	d.runScript(t, "mkdir frames; "+blenderCommand+" --python scene.py")
}

// testShotDelivery is the main job. The second site waits for nothing but the manifest.
func testShotDelivery(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "ffmpeg")
	w.a.createScene(t)
	const printFrameChecksums = " -pix_fmt rgb24 -f framemd5 - | grep -v '^#' | cut -d, -f6"
	var movies []string
	for range 2 {
		w.a.writeTexture(t)
		w.a.runTask(t, blenderCommand+" scene.blend --render-anim", 0)
		manifest := w.b.runScript(t, "sha256sum frames/* | tee manifest.tmp; mv manifest.tmp manifest")
		harness.WaitUntil(t, func() error { return w.remote.checkContent("manifest", manifest) })
		w.remote.runScript(t, ffmpegCommand+" -start_number 1001 -i frames/beauty.%04d.png -c:v ffv1 review.mkv; sha256sum --check manifest")
		w.a.syncSite(t)
		movie := w.a.runScript(t, ffmpegCommand+" -i review.mkv"+printFrameChecksums)
		require.Len(t, strings.Fields(movie), 6)
		require.Equal(t, w.a.runScript(t, ffmpegCommand+" -start_number 1001 -i frames/beauty.%04d.png"+printFrameChecksums), movie)
		movies = append(movies, movie)
	}
	for checksum := range strings.FieldsSeq(movies[0]) {
		require.NotContains(t, movies[1], checksum, "the second movie has a frame of the first render")
	}
}

// Blender checks for a placeholder and then creates it, so two sites may render the same frame.
func testBlenderPlaceholders(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "ffmpeg")
	w.a.createScene(t)
	const render = blenderCommand + " scene.blend --python-expr 'import bpy; r = bpy.context.scene.render; r.use_placeholder, r.use_overwrite = True, False'"
	w.a.runScript(t, render+" --frame-end 1002 --render-anim")
	w.remote.syncSite(t)
	outputs := runConcurrently(t, "shotfs exec --mount . -- "+render+" --frame-end 1024 --render-anim", w.a, w.remote)
	require.Contains(t, outputs[1], "skipping existing frame")
	for _, reader := range []directory{w.b, w.remote} {
		reader.runScript(t, "shotfs verify frames --frames 1001-1024; "+ffmpegCommand+" -start_number 1001 -i frames/beauty.%04d.png -f null -")
	}
	require.Equal(t, describeTree(t, w.b), describeTree(t, w.remote))
}

func testOpenImageIO(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "oiiotool", "maketx")
	const pattern = "oiiotool --pattern noise:type=uniform:seed=1 1024x1024 3 -d float"
	w.a.runTask(t, pattern+" -o source.exr && maketx source.exr -o texture.tx", 0)
	w.remote.syncSite(t)
	w.remote.runScript(t, pattern+" source.exr --diff; "+pattern+" texture.tx --diff")
	require.Equal(t, "source.exr\ntexture.tx\n", w.remote.runScript(t, "ls"))
}

func testFFmpegFaststart(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "ffmpeg")
	for _, seconds := range []int{4, 2} { // The second run overwrites.
		encode := fmt.Sprintf("%s -f lavfi -i testsrc2=duration=%d:size=1280x720 -c:v mpeg4 -q:v 1 -threads 1 -movflags +faststart movie.mp4", ffmpegCommand, seconds)
		w.a.runTask(t, encode, 0)
		w.remote.syncSite(t)
		require.Equal(t, directory(t.TempDir()).runScript(t, encode+"; sha256sum movie.mp4"), w.remote.runScript(t, "sha256sum movie.mp4"))
	}
}

func createSourceTree(t *testing.T) directory {
	source := directory(t.TempDir())
	source.runScript(t, `
		mkdir -p tree/{empty,'with space'/nested,read-only}; cd tree
		for size in 0 1 4096 70000 5000000; do head -c $size /dev/urandom > "with space/$size"; done
		echo content > read-only/file; chmod 400 read-only/file; ln read-only/file hard-link
		ln -s 'with space/1' symlink; ln -s missing dangling; chmod 2750 empty
		find . -exec touch -h -d @1500000000.123456789 {} +`)
	return source
}

func testCopyTools(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "rsync", "tar")
	const listAttributes = `find tree -printf '%p %U %G %T@\n' | sort`
	source := createSourceTree(t)
	for name, script := range map[string]string{
		"rsync": "rsync -aH %q/tree .",
		"cp":    "cp -a %q/tree .",
		"tar":   "tar -C %q --format=posix -cf archive.tar tree; tar -xpf archive.tar; rm archive.tar",
	} {
		t.Run(name, func(t *testing.T) {
			w := createWorkspace(t, w.cluster)
			w.remote.runScript(t, fmt.Sprintf(script, source))
			w.a.syncSite(t)
			require.Equal(t, describeTree(t, source), describeTree(t, w.a))
			require.Equal(t, source.runScript(t, listAttributes), w.a.runScript(t, listAttributes))
			w.a.runScript(t, "tar -c tree | tar -C "+string(source)+" --compare")
		})
	}
}

func testGit(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "git")
	const commit = "git add -A; git -c user.name=test -c user.email=test@example.com commit -qm message"
	source := createSourceTree(t)
	source.runScript(t, "git init -q; "+commit)
	head := w.a.runScript(t, fmt.Sprintf("git clone -q --no-local %q clone; cd clone; echo new > file; %s; git gc -q; git rev-parse HEAD", source, commit))
	w.remote.syncSite(t)
	require.Equal(t, head, w.remote.runScript(t,
		"git -C clone fsck --full --strict; git -C clone status --porcelain; git clone -q clone second; git -C second fsck; git -C second rev-parse HEAD"))
}

const insertRowsScript = `for _ in {1..10}; do echo 'BEGIN IMMEDIATE; INSERT INTO shots VALUES (randomblob(9000)); COMMIT;'; done |
	sqlite3 -bail -cmd '.timeout 120000' shots.db`

func testSQLiteAcrossSites(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "sqlite3")
	w.a.runScript(t, "sqlite3 shots.db 'CREATE TABLE shots (data)'")
	runConcurrently(t, insertRowsScript, w.a, w.a, w.b, w.remote)
	w.a.runScript(t, "sqlite3 -cmd '.timeout 120000' shots.db 'DELETE FROM shots WHERE rowid <= 5; VACUUM'")
	require.Equal(t, "ok\n35\n", w.remote.runScript(t, "sqlite3 -readonly shots.db 'PRAGMA integrity_check; SELECT count(*) FROM shots'"))
}

func testSQLiteWALOnOneMount(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "sqlite3")
	w.a.runScript(t, "sqlite3 shots.db 'PRAGMA journal_mode=WAL; CREATE TABLE shots (data)'")
	runConcurrently(t, insertRowsScript, w.a, w.a, w.a)
	w.remote.syncSite(t)
	require.Equal(t, "ok\n30\n", w.remote.runScript(t, "sqlite3 shots.db 'PRAGMA integrity_check; SELECT count(*) FROM shots'"))
}

func testFio(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "fio")
	const fio = `fio --size=12m --verify=crc32c --verify_fatal=1 --verify_state_save=0 \
		--name=sequential --rw=write --bs=4k --name=random --rw=randwrite --bs=12k --fsync=400 \
		--name=mapped --rw=randwrite --bs=64k --ioengine=mmap --name=direct --rw=randwrite --bs=128k --direct=1`
	w.a.runScript(t, fio)
	w.remote.syncSite(t)
	w.remote.runScript(t, strings.Replace(fio, "fio", "fio --verify_only", 1))
}
