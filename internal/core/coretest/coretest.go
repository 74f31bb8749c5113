// Package coretest has the assertions and data generators that the tests of several packages share.
package coretest

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

// RequireKind fails the test unless err is an error of the expected kind. The optional subject names the operation.
func RequireKind(t testing.TB, expected core.ErrorKind, err error, subject ...any) {
	t.Helper()
	require.Error(t, err, fmt.Sprint(subject...))
	require.Equal(t, expected, core.GetKind(err), "%s: err = %v", fmt.Sprint(subject...), err)
}

// GenerateData returns size incompressible bytes.
func GenerateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never returns an error.
	return data
}
