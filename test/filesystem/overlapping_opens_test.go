package filesystem_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverlappingOpens(t *testing.T) {
	runInParallel(t, testEarlierOpenDoesNotUndoALaterSave, testEarlierOpenThatWritesAgainWins, testTruncatedAppendsDoNotReturn,
		testUnrelatedOpenPublishesNoOverwrite, testUnlockSavesItsHoldersOverwrite)
}

func testEarlierOpenDoesNotUndoALaterSave(t *testing.T, w workspace) {
	for _, flags := range []int{os.O_WRONLY | os.O_TRUNC, os.O_RDWR, os.O_WRONLY | os.O_APPEND} {
		for index, earlierWrite := range []string{"", "x", "", "x"} {
			name := fmt.Sprint(flags, "-", index)
			if isExisting := index < 2; isExisting {
				w.a.writeFile(t, name, "old")
			}
			earlier := w.a.openFile(t, name, flags|os.O_CREATE)
			writeString(t, earlier, earlierWrite)
			w.a.runScript(t, "printf new > "+name)
			w.a.requireContent(t, name, "new")
			require.NoError(t, earlier.Close())
			w.b.requireContent(t, name, "new")
		}
	}
	earlier := w.a.openFile(t, "temporary", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	w.a.runScript(t, "printf new > temporary && mv temporary final && ! test -e temporary")
	require.NoError(t, earlier.Close())
	w.b.requireContent(t, "final", "new")
	require.NoFileExists(t, w.b.getPath("temporary"))
}

func testEarlierOpenThatWritesAgainWins(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	earlier := w.a.openFile(t, "f", os.O_WRONLY|os.O_TRUNC)
	writeString(t, earlier, "first ")
	w.a.runScript(t, "printf new > f")
	writeString(t, earlier, "second")
	require.NoError(t, earlier.Close())
	w.b.requireContent(t, "f", "first second")
}

func testTruncatedAppendsDoNotReturn(t *testing.T, w workspace) {
	w.a.writeFile(t, "existing", "old")
	for _, name := range []string{"existing", "new"} {
		appender := w.a.openFile(t, name, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		writeString(t, appender, "first")
		w.a.runScript(t, ": > "+name)
		writeString(t, appender, "second")
		require.NoError(t, appender.Close())
		w.a.requireContent(t, name, "second")
		w.b.requireContent(t, name, "second")
	}
}

func testUnrelatedOpenPublishesNoOverwrite(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	writer := startAgent(t)
	descriptor := writer.makeCall("open", w.a.getPath("f"), os.O_WRONLY|os.O_TRUNC)
	writer.makeCall("write", descriptor, 0, "half")
	w.a.runScript(t, "flock f true; : <>f; (flock 9; flock -u 9) 9<>f")
	w.b.runScript(t, "flock f true") // It waits for the unlocks.
	w.b.requireContent(t, "f", "old")
	writer.makeCall("close", descriptor)
	w.b.requireContent(t, "f", "half")
}

func testUnlockSavesItsHoldersOverwrite(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	writer, locker := w.a.openFile(t, "f", os.O_WRONLY|os.O_TRUNC), w.a.openFile(t, "f", os.O_RDONLY)
	require.NoError(t, syscall.Flock(int(locker.Fd()), syscall.LOCK_EX))
	writeString(t, writer, "new")
	require.NoError(t, syscall.Flock(int(locker.Fd()), syscall.LOCK_UN))
	w.b.requireContent(t, "f", "new")
}
