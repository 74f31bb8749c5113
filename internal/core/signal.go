package core

import (
	"context"
	"sync"
)

// Signal is a condition variable that works with select. The zero value is ready to use.
type Signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Next returns a channel that the next Broadcast closes. Call it before checking
// the condition, or a Broadcast between the two is missed.
func (s *Signal) Next() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

// Broadcast wakes every waiter.
func (s *Signal) Broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// WaitUntil evaluates condition now and after each Broadcast until it is true.
// It returns ctx.Err() if ctx ends first.
func (s *Signal) WaitUntil(ctx context.Context, condition func() bool) error {
	for {
		next := s.Next()
		if condition() {
			return nil
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// IsClosed reports whether channel is closed, without blocking. Nothing may send on channel.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
