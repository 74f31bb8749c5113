package transport

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

// A unary call costs each end an HTTP/2 stream with its headers, which is more than the rest of a small mutation. So while a connection
// has many calls of multiplexedMethods in progress, they travel in batches on one stream. Callers and handlers see the same
// deadlines, cancellations, metadata and errors. See journal/apply-path.md.
var multiplexedMethods = map[string]bool{pb.Meta_Mutate_FullMethodName: true, pb.Meta_RelayMutation_FullMethodName: true}

// maxMultiplexedSize bounds a batch, unless it has one element. A larger request is not multiplexed.
const maxMultiplexedSize = 256 << 10

// batchQueue passes messages from many goroutines to one sender, so that batches form while that is busy.
type batchQueue[Message proto.Message] struct {
	mutex    sync.Mutex
	messages []Message
	wakeup   chan struct{}
}

func newBatchQueue[Message proto.Message]() *batchQueue[Message] {
	return &batchQueue[Message]{wakeup: make(chan struct{}, 1)}
}

func (q *batchQueue[Message]) addMessage(message Message) {
	q.mutex.Lock()
	q.messages = append(q.messages, message)
	isFirst := len(q.messages) == 1
	q.mutex.Unlock()
	if isFirst {
		select {
		case q.wakeup <- struct{}{}:
		default:
		}
	}
}

// sendBatches keeps the order of the messages. It runs until ctx ends or send fails.
func (q *batchQueue[Message]) sendBatches(ctx context.Context, send func([]Message) error) {
	for {
		select {
		case <-q.wakeup:
		case <-ctx.Done():
			return
		}
		q.mutex.Lock()
		messages := q.messages
		q.messages = nil
		q.mutex.Unlock()
		for len(messages) > 0 {
			count := 1
			for size := proto.Size(messages[0]); count < len(messages); count++ {
				if size += proto.Size(messages[count]); size > maxMultiplexedSize {
					break
				}
			}
			if send(messages[:count]) != nil {
				return
			}
			messages = messages[count:]
		}
	}
}
