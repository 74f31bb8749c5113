package delegation

import (
	"sync"

	"github.com/tallowmere/shotfs/proto/pb"
)

// clientStream is the side of a session that a mount or a relay has.
type clientStream struct {
	stream    pb.Delegation_HoldClient
	sendMutex sync.Mutex
}

// sendRequest is safe for concurrent use.
func (s *clientStream) sendRequest(request *pb.DelegationRequest) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	return s.stream.Send(request)
}

// receiveResponses reports a renewal only after onRecall has returned for all that preceded it.
// previousCount is the number of keys that the session recalled before keys.
func (s *clientStream) receiveResponses(renewedIndexes chan<- uint64, onRecall func(keys []keyHash, previousCount uint64) error) error {
	var recalledCount uint64
	for {
		response, err := s.stream.Recv()
		if err != nil {
			return err
		}
		if keys := response.GetRecalledKeys(); len(keys) > 0 {
			if err := onRecall(keys, recalledCount); err != nil {
				return err
			}
			recalledCount += uint64(len(keys))
		}
		if index := response.GetRenewedIndex(); index != 0 {
			renewedIndexes <- index
		}
	}
}
