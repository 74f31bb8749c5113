package meta

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// responseSizeLimit is the size after which a response takes no further answer.
	responseSizeLimit = namespace.MaxPageSize
	// waitingNoticeDelay is well below the silence after which a client tries another node.
	waitingNoticeDelay = 150 * time.Millisecond
	// A request that follows its client's previous response within sequenceGap may be one step
	// of an operation, in which delays would add up. Only the others wait for a shared barrier.
	sequenceGap = 8 * time.Millisecond
)

func (s *server) Read(stream pb.Meta_ReadServer) error {
	identity := transport.GetPeerIdentity(stream.Context())
	for responseTime := time.Now(); ; responseTime = time.Now() {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		passBarrier := s.passBarrierBriefly
		if time.Since(responseTime) > sequenceGap {
			passBarrier = s.barriers.passSharedBarrier
		}
		response, err := s.answerRequest(identity, request, func(read viewFunc) error { return s.readWithNotice(stream, passBarrier, read) })
		if err == nil {
			response.SiteState, err = s.excerpts.adaptSiteState(stream.Context(), response.GetSiteState())
		}
		if err != nil {
			response = &pb.ReadResponse{Error: core.EncodeError(err)}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (s *server) passBarrierBriefly() error {
	ctx, cancel := context.WithTimeout(context.Background(), waitingNoticeDelay)
	defer cancel()
	_, err := s.group.WaitForBarrier(ctx)
	return err
}

// readWithNotice is readAfterBarrier that tells the client if passBarrier times out. Otherwise each
// election would make every client of the site connect to further nodes, none of which can answer.
func (s *server) readWithNotice(stream pb.Meta_ReadServer, passBarrier func() error, read viewFunc) error {
	if passBarrier() == nil {
		return s.readLocal(read)
	}
	if err := stream.Send(&pb.ReadResponse{Waiting: true}); err != nil {
		return err
	}
	return s.readAfterBarrier(stream.Context(), read)
}

func (s *server) answerRequest(identity transport.Identity, request *pb.ReadRequest, readAfterBarrier func(viewFunc) error) (*pb.ReadResponse, error) {
	if len(request.GetQueries()) > core.MaxQueryCount {
		return nil, core.Errorf(core.KindTooLarge, "request has %d queries, the limit is %d", len(request.GetQueries()), core.MaxQueryCount)
	}
	startTime := time.Now()
	response := &pb.ReadResponse{}
	err := readAfterBarrier(func(view *namespace.View, index uint64) error {
		directories, isComplete := s.state.directoryLog.listChanges(request.GetSinceIndex(), index)
		response.Index, response.ChangedDirectories, response.AllDirectoriesChanged = index, directories, !isComplete

		executor := queryExecutor{authorizer: authorizer{view: view, identity: identity}, site: s.node.Site}
		responseSize := 0
		for _, query := range request.GetQueries() {
			answer, err := executor.executeQuery(query)
			if err == nil {
				err = s.versions.checkAnswer(view, s.node.Site, query, answer)
			}
			size := proto.Size(answer)
			if size > namespace.MaxAnswerSize { // An oversized response would fail every query of the request.
				err = core.Errorf(core.KindTooLarge, "the answer has %d bytes, the limit is %d", size, namespace.MaxAnswerSize)
			}
			if err != nil {
				answer = &pb.Answer{Error: core.EncodeError(err)}
				size = proto.Size(answer)
			}
			response.Answers = append(response.Answers, answer)
			responseSize += size
			if responseSize >= responseSizeLimit {
				break
			}
		}

		revision, err := view.GetSiteStateRevision()
		if err == nil && revision != request.GetSiteStateRevision() {
			response.SiteState, err = view.GetSiteState()
		}
		return err
	})
	queryCount.Add(float64(len(response.GetAnswers())))
	readDuration.Observe(time.Since(startTime).Seconds())
	return response, err
}

func (s *server) Sync(ctx context.Context, request *pb.SyncRequest) (*pb.SyncResponse, error) {
	err := s.checkState(ctx, func(view *namespace.View, _ uint64) error {
		return authorizer{view: view, identity: transport.GetPeerIdentity(ctx)}.checkInodes(request.GetInode())
	})
	if err != nil {
		return nil, err
	}
	unreachableSite, err := s.replicator.Sync(ctx, core.InodeID(request.GetInode()))
	return &pb.SyncResponse{UnreachableSite: unreachableSite}, err
}
