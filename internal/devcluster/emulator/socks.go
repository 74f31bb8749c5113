package emulator

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strconv"
)

// Constants of SOCKS5 (RFC 1928) and its password authentication (RFC 1929).
const (
	socksVersion    = 5
	passwordVersion = 1
	methodPassword  = 2
	commandConnect  = 1

	addressIPv4   = 1
	addressDomain = 3
	addressIPv6   = 4

	replySucceeded  = 0
	replyNotAllowed = 2
	replyRefused    = 5
)

var errMalformedRequest = errors.New("malformed SOCKS5 request")

type socksRequest struct{ user, password, address string }

// socksStream keeps the first error. After it, reads return zeros and writes do nothing.
type socksStream struct {
	connection io.ReadWriter
	err        error
}

func (s *socksStream) readBytes(count int) []byte {
	data := make([]byte, count)
	if s.err == nil {
		_, s.err = io.ReadFull(s.connection, data)
	}
	return data
}

func (s *socksStream) readString() string { return string(s.readBytes(int(s.readBytes(1)[0]))) }

func (s *socksStream) expectBytes(expected ...byte) {
	if actual := s.readBytes(len(expected)); s.err == nil && string(actual) != string(expected) {
		s.err = errMalformedRequest
	}
}

func (s *socksStream) writeBytes(data ...byte) {
	if s.err == nil {
		_, s.err = s.connection.Write(data)
	}
}

// readSOCKSRequest runs the server's side of the handshake, up to the final reply.
func readSOCKSRequest(connection io.ReadWriter) (socksRequest, error) {
	stream := socksStream{connection: connection}
	stream.expectBytes(socksVersion)
	stream.readString() // The offered methods.
	stream.writeBytes(socksVersion, methodPassword)

	stream.expectBytes(passwordVersion)
	request := socksRequest{user: stream.readString(), password: stream.readString()}
	stream.writeBytes(passwordVersion, replySucceeded)

	stream.expectBytes(socksVersion, commandConnect, 0)
	var hostName string
	switch stream.readBytes(1)[0] {
	case addressIPv4:
		hostName = net.IP(stream.readBytes(net.IPv4len)).String()
	case addressIPv6:
		hostName = net.IP(stream.readBytes(net.IPv6len)).String()
	case addressDomain:
		hostName = stream.readString()
	default:
		return socksRequest{}, errors.Join(errMalformedRequest, stream.err)
	}
	request.address = net.JoinHostPort(hostName, strconv.Itoa(int(binary.BigEndian.Uint16(stream.readBytes(2)))))
	return request, stream.err
}

// writeSOCKSReply ignores a write error, which the next read from the client reports too.
func writeSOCKSReply(client io.Writer, reply byte) {
	_, _ = client.Write([]byte{socksVersion, reply, 0, addressIPv4, 0, 0, 0, 0, 0, 0})
}
