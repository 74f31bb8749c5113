package inputs

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// batchSize is the number of paths that share a view and its resolved directories.
	batchSize = 2048
	pageSize  = 1024
	// maxUnknownTargetCount bounds one result. The client repeats its request while it finds new aliases.
	maxUnknownTargetCount = 4096
)

// inputError is the reason why one path of a list cannot be used.
type inputError struct {
	errno  unix.Errno
	reason string
}

func (e inputError) Error() string { return cmp.Or(e.reason, e.errno.Error()) }
func (e inputError) Unwrap() error { return e.errno }

// ErrOutsideMounts is also the client's reason for a path that it does not send.
var (
	ErrOutsideMounts = inputError{unix.EINVAL, "not inside a mount of this cluster"}
	errNoMatch       = inputError{unix.ENOENT, "no file matches the pattern"}
	errSnapshot      = inputError{unix.ENOTSUP, "a snapshot cannot be located or prefetched"}
	errNotFound      = inputError{errno: unix.ENOENT}
	errNotDirectory  = inputError{errno: unix.ENOTDIR}
	errPermission    = inputError{errno: unix.EACCES}
	errLoop          = inputError{errno: unix.ELOOP}
	errInvalidName   = inputError{errno: unix.ENAMETOOLONG}
)

// Options are the parameters of Resolve.
type Options struct {
	View        func(read func(*namespace.View) error) error
	Subtree     string // The caller's.
	Concurrency int
	// NeedsWriteAccess requires it of each directory, and of each file or its directory.
	NeedsWriteAccess bool
}

// Resolution is the result of Resolve. Problems and UnknownTargets are those of pb.InputResult.
type Resolution struct {
	Inodes         []core.InodeID // Ascending and distinct.
	Problems       []*pb.InputProblem
	UnknownTargets [][]byte
}

// Resolve returns the files and directories that list names, under the permissions of its credentials.
func Resolve(ctx context.Context, list *pb.InputList, options Options) (resolution Resolution, err error) {
	paths, err := decodePaths(list.GetCompressedPaths())
	if err != nil {
		return resolution, err
	}
	aliases := map[string]string{}
	for _, alias := range list.GetAliases() {
		aliases[string(alias.GetLocalPath())] = string(alias.GetNamespacePath())
	}
	var mutex sync.Mutex
	indexesByReason, unknownTargets := map[inputError][]uint32{}, map[string]bool{}
	batches, ctx := errgroup.WithContext(ctx)
	batches.SetLimit(options.Concurrency)
	for start := 0; start < len(paths) && ctx.Err() == nil; start += batchSize {
		batches.Go(func() error {
			r := &resolver{
				Options: options, ctx: ctx, credentials: core.DecodeCredentials(list.GetCredentials()), aliases: aliases,
				directoryByPath: map[string]*entry{}, indexesByReason: map[inputError][]uint32{},
			}
			err := options.View(func(view *namespace.View) error {
				return r.resolveBatch(view, paths[start:min(start+batchSize, len(paths))], start)
			})
			mutex.Lock()
			defer mutex.Unlock()
			resolution.Inodes = append(resolution.Inodes, r.inodes...)
			for reason, indexes := range r.indexesByReason {
				indexesByReason[reason] = append(indexesByReason[reason], indexes...)
			}
			for _, target := range r.unknownTargets {
				if !list.GetHasAllAliases() && !unknownTargets[target] && len(unknownTargets) < maxUnknownTargetCount {
					unknownTargets[target], resolution.UnknownTargets = true, append(resolution.UnknownTargets, []byte(target))
				}
			}
			return err
		})
	}
	interruption := ctx.Err()
	if err := batches.Wait(); err != nil {
		return resolution, err
	}
	slices.Sort(resolution.Inodes)
	resolution.Inodes = slices.Compact(resolution.Inodes)
	for reason, indexes := range indexesByReason {
		resolution.Problems = append(resolution.Problems, &pb.InputProblem{Reason: reason.Error(), Errno: uint32(reason.errno), Indexes: indexes})
	}
	return resolution, interruption
}

// entry is an inode with the directory through which it was reached. That is nil at the root of the caller's subtree.
// A regular file has only its ID and type, unless Options.NeedsWriteAccess is set.
type entry struct {
	inode  *pb.Inode
	parent *entry
}

// resolver resolves one batch, as the kernel would.
type resolver struct {
	Options
	ctx             context.Context
	view            *namespace.View
	credentials     core.Credentials
	aliases         map[string]string
	root            *entry
	directoryByPath map[string]*entry
	symlinkCount    int // Of the current path.

	inodes          []core.InodeID
	indexesByReason map[inputError][]uint32
	unknownTargets  []string
}

func (r *resolver) resolveBatch(view *namespace.View, paths []string, firstIndex int) error {
	r.view = view
	root, err := view.GetInode(core.RootInode, false)
	for _, name := range core.SplitPath(r.Subtree) {
		if err == nil {
			root, err = view.Lookup(core.InodeID(root.GetId()), []byte(name), false)
		}
	}
	r.root = &entry{inode: root}
	for index := 0; index < len(paths) && err == nil; index++ {
		r.symlinkCount = 0
		err = r.addInput(paths[index])
		if reason, isProblem := errors.AsType[inputError](err); isProblem {
			r.indexesByReason[reason], err = append(r.indexesByReason[reason], uint32(firstIndex+index)), nil
		}
	}
	return err
}

func (r *resolver) addInput(localPath string) error {
	directoryPath, name := path.Split(localPath)
	if _, isAlias := r.aliases[localPath]; isAlias {
		directoryPath, name = localPath, ""
	}
	directory := r.directoryByPath[directoryPath]
	if directory == nil {
		var err error
		if directory, err = r.walkLocalPath(directoryPath); err != nil {
			return err
		}
		r.directoryByPath[directoryPath] = directory
	}
	err := r.addEntry(directory, name)
	if errors.Is(err, errNotFound) && IsPattern(name) {
		return r.addMatches(directory, parsePattern(name))
	}
	return err
}

func (r *resolver) addEntry(directory *entry, name string) error {
	found, err := r.walkPath(directory, name)
	if err != nil {
		return err
	}
	isDirectory := core.IsDirectory(found.inode)
	isWritable := r.credentials.HasAccess(found.inode, unix.W_OK) || !isDirectory && r.credentials.HasAccess(found.parent.inode, unix.W_OK)
	if isDirectory && !r.credentials.HasAccess(found.inode, unix.R_OK|unix.X_OK) || r.NeedsWriteAccess && !isWritable {
		return errPermission
	}
	r.inodes = append(r.inodes, core.InodeID(found.inode.GetId()))
	return nil
}

// addMatches adds every match that it can, and returns the reason of the last one that it cannot.
func (r *resolver) addMatches(directory *entry, p pattern) (problem error) {
	if !r.credentials.HasAccess(directory.inode, unix.R_OK) {
		return errPermission
	}
	hasMatch, afterName := false, []byte(p.literals[0])
	for hasMore := true; hasMore; {
		entries, hasNextPage, err := r.view.ListEntries(core.InodeID(directory.inode.GetId()), afterName, pageSize, namespace.DetailType)
		if err := errors.Join(err, r.ctx.Err()); err != nil {
			return err
		}
		for _, listed := range entries {
			if afterName = listed.GetName(); !p.matchesName(string(afterName)) {
				continue
			}
			hasMatch, r.symlinkCount = true, 0
			err := r.addEntry(directory, string(afterName))
			if _, isProblem := errors.AsType[inputError](err); isProblem {
				problem = err
			} else if err != nil {
				return err
			}
		}
		hasMore = hasNextPage && strings.HasPrefix(string(afterName), p.literals[0])
	}
	if !hasMatch {
		return errNoMatch
	}
	return problem
}

// walkLocalPath starts at the shortest prefix of localPath that is an alias.
func (r *resolver) walkLocalPath(localPath string) (*entry, error) {
	for prefix := range IteratePrefixes(localPath) {
		if namespacePath, isAlias := r.aliases[prefix]; isAlias {
			if !core.IsWithin(namespacePath, r.Subtree) {
				return nil, ErrOutsideMounts
			}
			return r.walkPath(r.root, strings.TrimPrefix(namespacePath, r.Subtree)+localPath[len(prefix):])
		}
	}
	r.unknownTargets = append(r.unknownTargets, localPath)
	return nil, ErrOutsideMounts
}

func (r *resolver) walkPath(current *entry, relativePath string) (_ *entry, err error) {
	for name := range strings.SplitSeq(relativePath, "/") {
		switch {
		case name == "":
		case !core.IsDirectory(current.inode):
			return nil, errNotDirectory
		case !r.credentials.HasAccess(current.inode, unix.X_OK):
			return nil, errPermission
		case name == ".":
		case name == ".." && current.parent == nil:
			return nil, ErrOutsideMounts
		case name == "..":
			current = current.parent
		default:
			if current, err = r.followName(current, name); err != nil {
				return nil, err
			}
		}
	}
	return current, nil
}

func (r *resolver) followName(directory *entry, name string) (*entry, error) {
	inode, err := r.view.LookupType(core.InodeID(directory.inode.GetId()), []byte(name))
	if err == nil && (inode.GetType() != pb.FileType_FILE_TYPE_REGULAR || r.NeedsWriteAccess) {
		inode, err = r.view.GetInode(core.InodeID(inode.GetId()), false)
	}
	switch {
	case core.IsNotFound(err) && core.IsSnapshotsName(name):
		return nil, errSnapshot
	case core.IsNotFound(err):
		return nil, errNotFound
	case core.GetKind(err) == core.KindNameTooLong:
		return nil, errInvalidName
	case err != nil:
		return nil, err
	case inode.GetType() != pb.FileType_FILE_TYPE_SYMLINK:
		return &entry{inode, directory}, nil
	}
	if r.symlinkCount++; r.symlinkCount > core.MaxSymlinkCount {
		return nil, errLoop
	}
	target := string(inode.GetSymlinkTarget())
	if path.IsAbs(target) {
		return r.walkLocalPath(target)
	}
	return r.walkPath(directory, target)
}

// IteratePrefixes yields the prefixes of an absolute path that end with one of its names, shortest first.
func IteratePrefixes(localPath string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := 1; end <= len(localPath); end++ {
			if localPath[end-1] != '/' && (end == len(localPath) || localPath[end] == '/') && !yield(localPath[:end]) {
				return
			}
		}
	}
}
