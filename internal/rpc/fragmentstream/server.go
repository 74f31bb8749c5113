package fragmentstream

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxDataLength exceeds the fragments of the narrowest stripe.
	maxDataLength = core.MaxChunkSize / 2
	// transferTimeout bounds the arrival of one request's data, and the sending of one response.
	transferTimeout = 10 * time.Second
)

// Request is a fragment that a server has received.
type Request struct {
	Caller transport.Identity
	Header *pb.FragmentHeader
	// Blocks are not verified. A handler that uses them after it has returned retains their Buffer.
	core.Blocks
	// Report sends the response for one step. Calls may be concurrent.
	Report ReportFunction
}

// Refuse reports err for each step of r.
func (r Request) Refuse(err error) { getSteps(r.Header).reportFailure(r.Report, err) }

// Handler serves the requests of streams.
type Handler interface {
	// ReserveMemory waits until the data of a request from caller may be received. The server
	// calls onReceived once they have arrived or failed to, and release after HandleFragment has returned.
	ReserveMemory(ctx context.Context, caller transport.Identity, header *pb.FragmentHeader) (onReceived, release func(), err error)
	// HandleFragment runs in its own goroutine. It must report each step, but may return before that.
	HandleFragment(Request)
}

// Serve passes the requests of connection to handler, until ctx ends or the connection fails.
func Serve(ctx context.Context, connection *transport.RawConnection, handler Handler) error {
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	for {
		header := &pb.FragmentHeader{}
		if err := readMessage(connection, header); err != nil {
			return err
		}
		if header.GetDataLength() > maxDataLength {
			return core.Errorf(core.KindTooLarge, "data_length is %d, expected at most %d", header.GetDataLength(), maxDataLength)
		}
		if err := receiveRequest(ctx, connection, header, handler); err != nil {
			return err
		}
	}
}

func receiveRequest(ctx context.Context, connection *transport.RawConnection, header *pb.FragmentHeader, handler Handler) error {
	caller := connection.GetPeerIdentity()
	onReceived, release, err := handler.ReserveMemory(ctx, caller, header)
	if err != nil {
		return err
	}
	buffer := core.AcquireBuffer(int(header.GetDataLength()))
	err = errors.Join(connection.SetReadDeadline(time.Now().Add(transferTimeout)), connection.ReadPayload(buffer.Data), connection.SetReadDeadline(time.Time{}))
	onReceived()
	if err != nil {
		release()
		return err
	}
	go func() {
		defer release()
		defer buffer.Release()
		handler.HandleFragment(Request{
			Caller: caller, Header: header, Blocks: core.Blocks{Table: header.GetTable(), Data: buffer.Data, Buffer: buffer},
			Report: func(step Step, err error) { sendResponse(connection, header.GetRequestId(), step, err) },
		})
	}()
	return nil
}

func sendResponse(connection *transport.RawConnection, requestID uint64, step Step, result error) {
	response := &pb.FragmentResponse{RequestId: requestID, IsDelivery: step == StepDeliver}
	if result != nil {
		response.Error = core.EncodeError(result)
	}
	encoded, err := encodeMessage(response)
	if err != nil || connection.SetWriteDeadline(time.Now().Add(transferTimeout)) != nil || connection.WritePayload(encoded, nil) != nil {
		_ = connection.Close()
	}
}
