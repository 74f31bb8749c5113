package core

import (
	"os/user"
	"strconv"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallowmere/shotfs/proto/pb"
)

const maxCachedUserCount = 4096

// userNames spares each event of a watch a read of /etc/passwd. lru.New fails only for a size below 1.
var userNames, _ = lru.New[uint32, string](maxCachedUserCount)

// GetUserName returns the name of uid on this machine, or else its number.
func GetUserName(uid uint32) string {
	name, isCached := userNames.Get(uid)
	if !isCached {
		name = strconv.FormatUint(uint64(uid), 10)
		if account, err := user.LookupId(name); err == nil {
			name = account.Username
		}
		userNames.Add(uid, name)
	}
	return name
}

// Author is the user and the machine behind a change, as their client reported them. It is the zero value for a change of an earlier release.
type Author struct {
	User    string  `json:"user,omitzero"` // The name of UID on the machine that shows it, or else the number.
	UID     *uint32 `json:"uid,omitzero"`
	Machine string  `json:"machine,omitzero"`
}

// DecodeAuthor accepts nil.
func DecodeAuthor(author *pb.Author) Author {
	if author == nil {
		return Author{}
	}
	return Author{User: GetUserName(author.GetUid()), UID: new(author.GetUid()), Machine: string(author.GetMachine())}
}

// FormatAuthor returns "USER on MACHINE", or the empty string for an unknown author.
func FormatAuthor(author Author) string {
	if author.UID == nil {
		return ""
	}
	return author.User + " on " + author.Machine
}
