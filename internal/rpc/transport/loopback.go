package transport

import (
	"fmt"
	"math/rand/v2"
)

// FirstLoopbackPort starts a range of ports below the kernel's ephemeral range.
// No outgoing connection takes one of them while its server is down.
const FirstLoopbackPort = 21000

// ChooseLoopbackHost returns a random one of 16 million loopback addresses outside
// 127.0.0.0/16, so that clusters on one machine can use the same fixed ports.
func ChooseLoopbackHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}
