package faultrun

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFsckMayFindOnlyRepairableDamageAndOnlyAfterAFault(t *testing.T) {
	formatReport := func(consequence string) []byte {
		return []byte(`{"problem_count": 1, "problems": [{"path": "/frame", "reason": "the chunk is corrupt at lon; ` + consequence + `"}]}`)
	}
	require.NoError(t, findUnexpectedDamage([]byte(`{"problems": []}`), false))
	require.NoError(t, findUnexpectedDamage(formatReport("repair is scheduled"), true))
	require.ErrorContains(t, findUnexpectedDamage(formatReport("repair is scheduled"), false), "/frame")
	require.ErrorContains(t, findUnexpectedDamage(formatReport("no intact copy was found"), true), "/frame")
}
