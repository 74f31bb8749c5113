package mount

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDecideClose(t *testing.T) {
	for _, test := range []struct {
		name     string
		facts    closeFacts
		expected closeAction
	}{
		{"last close, or nothing is known", closeFacts{}, actionSave},
		{"close of a copy", closeFacts{isStillOpen: true}, actionDefer},
		{"execve of a subprocess", closeFacts{isUnusedCopy: true}, actionDefer},
		{"last close beside another open", closeFacts{hasOtherOpen: true}, actionSave},
		{"touch of a file that is being written", closeFacts{hasOtherOpen: true, isUnchanged: true}, actionDefer},
		{"touch", closeFacts{isUnchanged: true}, actionSave},
		{"killed writer", closeFacts{isCloserKilled: true, isWriterKilled: true}, actionDiscard},
		{"killed command of a shell", closeFacts{isCloserKilled: true, isWriterKilled: true, isStillOpen: true}, actionDiscard},
		{"killed writer beside another open", closeFacts{isCloserKilled: true, isWriterKilled: true, hasOtherOpen: true}, actionDiscard},
		{"close before a killed writer's own", closeFacts{isWriterKilled: true}, actionDiscard},
		{"killed writer that also appends", closeFacts{isCloserKilled: true, isWriterKilled: true, isAppender: true}, actionDiscard},
		{"killed database peer", closeFacts{isCloserKilled: true, isWriterKilled: true, hasOtherOpen: true, isSharedDatabase: true}, actionDefer},
		{"killed shell whose command runs", closeFacts{isCloserKilled: true, isOpenerKilled: true, isStillOpen: true}, actionDiscard},
		{"killed opener beside a writer", closeFacts{isCloserKilled: true, isOpenerKilled: true, hasOtherOpen: true}, actionDefer},
		{"killed child with the only copy", closeFacts{isCloserKilled: true, isDeferralTargetKilled: true}, actionDiscard},
		{"killed child, one of several", closeFacts{isCloserKilled: true, isDeferralTargetKilled: true, isStillOpen: true}, actionDefer},
		{"writer's close while an idle child is killed", closeFacts{isDeferralTargetKilled: true}, actionSave},
		{"killed idle child", closeFacts{isCloserKilled: true}, actionDefer},
		{"killed job of a shell that keeps its output", closeFacts{isJobKilled: true}, actionDiscard},
		{"journal of a killed database peer", closeFacts{isCloserKilled: true, isOpenerKilled: true, isWriterKilled: true, isDatabaseLog: true}, actionSave},
		{"/proc does not answer", closeFacts{isTimedOut: true}, actionFail},
		{"killed appender", closeFacts{isCloserKilled: true, isOpenerKilled: true, isAppender: true}, actionSave},
		{"killed writer of a live file", closeFacts{isCloserKilled: true, isOpenerKilled: true, isWriterKilled: true, isLive: true}, actionSave},
	} {
		assert.NotEqual(t, actionDiscard, decideClose(test.facts), "%s, of a clean draft", test.name)
		test.facts.isDirty = true
		assert.Equal(t, test.expected, decideClose(test.facts), test.name)
	}
}

// A deferred close returns success, so it needs a proof that it had nothing to make durable.
func TestNoCloseIsDeferredWithoutProof(t *testing.T) {
	var facts closeFacts
	fields := reflect.ValueOf(&facts).Elem()
	for bits := range 1 << fields.NumField() {
		for index := range fields.NumField() {
			*(*bool)(fields.Field(index).Addr().UnsafePointer()) = bits>>index&1 == 1
		}
		if decideClose(facts) == actionDefer {
			require.True(t, facts.isStillOpen || facts.isUnusedCopy || facts.isUnchanged || facts.isCloserKilled, "%+v", facts)
		}
	}
}
