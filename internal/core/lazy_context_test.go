package core

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLazyContextIsDerivedAtItsFirstUse(t *testing.T) {
	var fail context.CancelCauseFunc
	derive := func(parent context.Context) (ctx context.Context, cancel context.CancelFunc) {
		ctx, fail = context.WithCancelCause(parent)
		return ctx, func() { fail(nil) }
	}
	unused, cancel := DeriveLazily(t.Context(), derive)
	cancel()
	require.Nil(t, fail)
	require.ErrorIs(t, unused.Err(), context.Canceled)

	used, cancel := DeriveLazily(t.Context(), derive)
	defer cancel()
	child, cancelChild := context.WithCancel(used)
	defer cancelChild()
	fail(io.EOF)
	require.ErrorIs(t, context.Cause(used), io.EOF)
	require.ErrorIs(t, context.Cause(child), io.EOF)
}
