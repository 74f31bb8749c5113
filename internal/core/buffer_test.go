package core

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferIsReusedOnlyAfterItsLastHolder(t *testing.T) {
	for _, length := range []int{0, 1, BlockSize, BlockSize + 1, MaxChunkSize + BlockSize, 2 * MaxChunkSize} {
		held, expected := AcquireBuffer(length), bytes.Repeat([]byte{1}, length)
		copy(held.Data, expected)
		require.True(t, held.Retain())
		held.Release()
		clear(AcquireBuffer(length).Data)
		require.Equal(t, expected, held.Data)

		held.Release()
		require.Len(t, AcquireBuffer(length).Data, length)
		require.False(t, held.Retain(), "the memory may belong to another buffer")
	}
}
