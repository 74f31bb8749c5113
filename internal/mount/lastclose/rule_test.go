package lastclose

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
		expected Action
	}{
		{"last close, or nothing is known", closeFacts{}, ActionSave},
		{"close of a copy", closeFacts{isStillOpen: true}, ActionDefer},
		{"execve of a subprocess", closeFacts{isUnusedCopy: true}, ActionDefer},
		{"last close beside another open", closeFacts{hasOtherOpen: true}, ActionSave},
		{"touch of a file that is being written", closeFacts{hasOtherOpen: true, isUnchanged: true}, ActionDefer},
		{"touch", closeFacts{isUnchanged: true}, ActionSave},
		{"killed writer", closeFacts{isCloserKilled: true, isWriterKilled: true}, ActionDiscard},
		{"killed command of a shell", closeFacts{isCloserKilled: true, isWriterKilled: true, isStillOpen: true}, ActionDiscard},
		{"killed writer beside another open", closeFacts{isCloserKilled: true, isWriterKilled: true, hasOtherOpen: true}, ActionDiscard},
		{"close before a killed writer's own", closeFacts{isWriterKilled: true}, ActionDiscard},
		{"killed writer that also appends", closeFacts{isCloserKilled: true, isWriterKilled: true, isAppender: true}, ActionDiscard},
		{"killed database peer", closeFacts{isCloserKilled: true, isWriterKilled: true, hasOtherOpen: true, isSharedDatabase: true}, ActionDefer},
		{"killed shell whose command runs", closeFacts{isCloserKilled: true, isOpenerKilled: true, isStillOpen: true}, ActionDiscard},
		{"killed opener beside a writer", closeFacts{isCloserKilled: true, isOpenerKilled: true, hasOtherOpen: true}, ActionDefer},
		{"killed child with the only copy", closeFacts{isCloserKilled: true, isDeferralTargetKilled: true}, ActionDiscard},
		{"killed child, one of several", closeFacts{isCloserKilled: true, isDeferralTargetKilled: true, isStillOpen: true}, ActionDefer},
		{"writer's close while an idle child is killed", closeFacts{isDeferralTargetKilled: true}, ActionSave},
		{"killed idle child", closeFacts{isCloserKilled: true}, ActionDefer},
		{"killed job of a shell that keeps its output", closeFacts{isJobKilled: true}, ActionDiscard},
		{"journal of a killed database peer", closeFacts{isCloserKilled: true, isOpenerKilled: true, isWriterKilled: true, isDatabaseLog: true}, ActionSave},
		{"/proc does not answer", closeFacts{isTimedOut: true}, ActionFail},
		{"killed appender", closeFacts{isCloserKilled: true, isOpenerKilled: true, isAppender: true}, ActionSave},
		{"killed writer of a live file", closeFacts{isCloserKilled: true, isOpenerKilled: true, isWriterKilled: true, isLive: true}, ActionSave},
	} {
		assert.NotEqual(t, ActionDiscard, decideClose(test.facts), "%s, of a clean draft", test.name)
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
		if decideClose(facts) == ActionDefer {
			require.True(t, facts.isStillOpen || facts.isUnusedCopy || facts.isUnchanged || facts.isCloserKilled, "%+v", facts)
		}
	}
}
