package core

import (
	"time"

	"github.com/tallowmere/shotfs/proto/pb"
)

// The cache timeout of a seal is how long kernels may cache its tree without asking, and so how long unsealing waits.
const (
	DefaultSealCacheTimeout = 30 * time.Second
	MinSealCacheTimeout     = time.Second
	MaxSealCacheTimeout     = time.Hour
)

// CheckSealCacheTimeout fails with KindInvalid if timeout is out of range.
func CheckSealCacheTimeout(timeout time.Duration) error {
	if timeout < MinSealCacheTimeout || timeout > MaxSealCacheTimeout {
		return Errorf(KindInvalid, "the cache timeout is %v, expected %v to %v", timeout, MinSealCacheTimeout, MaxSealCacheTimeout)
	}
	return nil
}

// GetSealCacheTimeout returns zero for nil.
func GetSealCacheTimeout(seal *pb.Seal) time.Duration {
	return time.Duration(seal.GetCacheTimeoutNanoseconds())
}

// GetUnsealDelay returns how long after its withdrawal seal may be removed. It allows
// 4% of clock drift, and a second for a reply that a mount delivers late without noticing.
func GetUnsealDelay(seal *pb.Seal) time.Duration {
	timeout := GetSealCacheTimeout(seal)
	return timeout + timeout/25 + time.Second
}
