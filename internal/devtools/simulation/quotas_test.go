package simulation

import "testing"

func TestQuotaSeeds(t *testing.T) { runSeeds(t, RunQuotaSeed) }
