package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
)

const (
	tileSize           = 64 << 10
	tileChecksumOffset = tileSize - crc32.Size
	textureWriterCount = 4
)

// TextureSet is a directory of tiled files. Each tile has a contentHeader, incompressible
// bytes and a CRC, so that a reader verifies any tile alone, and much faster than it arrives.
type TextureSet struct {
	Directory    string      `json:"directory"` // Relative to each client's directory.
	TextureCount int         `json:"texture_count"`
	TextureSize  config.Size `json:"texture_size"` // Rounded down to whole tiles.
}

func (s TextureSet) countTilesPerTexture() int { return int(s.TextureSize / tileSize) }

func (s TextureSet) getTexturePath(texture int) string {
	return filepath.Join(s.Directory, fmt.Sprintf("color.%d.tx", 1001+texture))
}

func (s TextureSet) newTileHeader(texture, tile int) contentHeader {
	return contentHeader{RunID: xxhash.Sum64String(s.Directory), FileID: uint64(texture)<<32 | uint64(tile), Generation: 1, Size: tileChecksumOffset}
}

// SaveTextures saves the set at the first site of target.
func (s TextureSet) SaveTextures(ctx context.Context, target Target) error {
	ctx, cancel := context.WithTimeout(ctx, texturesTimeout)
	defer cancel()
	if err := target.createDirectories(ctx, map[string]int{s.Directory: 0}); err != nil {
		return err
	}
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(textureWriterCount)
	for texture := range s.TextureCount {
		writers.Go(func() error {
			if err := s.writeTexture(ctx, target.Sites[0].GetPath(texture, s.getTexturePath(texture)), texture); err != nil {
				return err
			}
			return target.waitUntilVisible(ctx, s.getTexturePath(texture))
		})
	}
	return writers.Wait()
}

func (s TextureSet) writeTexture(ctx context.Context, path string, texture int) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	data := make([]byte, tileSize)
	for tile := 0; tile < s.countTilesPerTexture() && err == nil; tile++ {
		_, _ = io.ReadFull(s.newTileHeader(texture, tile).newReader(), data[:tileChecksumOffset]) // The reader has exactly that size.
		binary.BigEndian.PutUint32(data[tileChecksumOffset:], crc32.ChecksumIEEE(data[:tileChecksumOffset]))
		_, err = file.Write(data)
		err = cmp.Or(err, ctx.Err())
	}
	return errors.Join(err, file.Close())
}

// readTiles opens a texture below clientDirectory, and reads and verifies tiles one at a time.
func (s TextureSet) readTiles(clientDirectory string, texture int, tiles []int) error {
	file, err := os.Open(filepath.Join(clientDirectory, s.getTexturePath(texture)))
	if err != nil {
		return convertToDangling(err)
	}
	data := make([]byte, tileSize)
	for _, tile := range tiles {
		_, err = file.ReadAt(data, int64(tile)*tileSize)
		if err != nil {
			break
		}
		header, _ := binary.Append(nil, binary.BigEndian, s.newTileHeader(texture, tile)) // A contentHeader has a fixed size.
		if !bytes.HasPrefix(data, header) || crc32.ChecksumIEEE(data[:tileChecksumOffset]) != binary.BigEndian.Uint32(data[tileChecksumOffset:]) {
			err = fmt.Errorf("%w: tile %d of %s", errTorn, tile, file.Name())
			break
		}
	}
	return errors.Join(err, file.Close())
}
