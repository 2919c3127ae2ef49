package codec

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"

	"github.com/klauspost/compress/zstd"
)

const (
	methodNone = iota
	methodZstd
)

// Below this size, a frame's overhead eats what compression saves.
const minCompressBytes = 128

// The library lends out its state through channels. They are made here, at
// start-up, because one made under testing/synctest could not be used outside its
// test. There is more state than cores, so that the log never queues for some.
var (
	encoder = newEncoder()
	decoder = must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(concurrency()), zstd.WithDecodeAllCapLimit(true)))
)

func concurrency() int { return runtime.GOMAXPROCS(0) + 4 }

func newEncoder() *zstd.Encoder {
	e := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(concurrency()), zstd.WithWindowSize(128<<10)))
	e.EncodeAll([]byte{0}, nil) // it makes its channel on first use
	return e
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Compress appends src to dst as a block, compressed if that makes it smaller:
//
//	| method u8 | length of src uvarint | src, or a zstd frame |
func Compress(dst, src []byte) []byte {
	start := len(dst)
	dst = binary.AppendUvarint(append(dst, methodZstd), uint64(len(src)))
	header := len(dst)
	if len(src) >= minCompressBytes {
		dst = encoder.EncodeAll(src, dst)
		if len(dst)-header < len(src) {
			return dst
		}
	}
	dst[start] = methodNone
	return append(dst[:header], src...)
}

// DecompressedBytes returns the length of a block's contents, or zero if Decompress would refuse its header.
func DecompressedBytes(block []byte, limitBytes int) int {
	r := NewReader(block)
	r.Byte()
	size := r.UvarintUpTo(uint64(limitBytes))
	if r.Err() != nil {
		return 0
	}
	return int(size)
}

// Decompress returns the contents of a block, which must be at most limitBytes
// long. The result may alias block.
func Decompress(block []byte, limitBytes int) ([]byte, error) {
	r := NewReader(block)
	method, size := r.Byte(), int(r.UvarintUpTo(uint64(limitBytes)))
	data := r.Take(r.Len())
	if err := r.Err(); err != nil {
		return nil, err
	}
	switch method {
	case methodNone:
	case methodZstd:
		var err error
		if data, err = decoder.DecodeAll(data, make([]byte, 0, size)); err != nil {
			return nil, err
		}
	default:
		return nil, fmt.Errorf("unknown compression method %d", method)
	}
	if len(data) != size {
		return nil, fmt.Errorf("block holds %d bytes, not %d", len(data), size)
	}
	return data, nil
}

// DecompressStream is Decompress for a block that is too large to hold. use must read all the bytes that it is given.
func DecompressStream(block io.Reader, limitBytes int, use func(*bufio.Reader) error) error {
	in := bufio.NewReader(block)
	method, err := in.ReadByte()
	size, sizeErr := binary.ReadUvarint(in)
	data := &io.LimitedReader{R: in, N: int64(size) + 1} // the last is left over, unless the block is too long
	switch {
	case err != nil || sizeErr != nil || size > uint64(limitBytes):
		return errors.New("block has no valid header")
	case method == methodZstd:
		stream := must(zstd.NewReader(in, zstd.WithDecoderConcurrency(1)))
		defer stream.Close()
		data.R = stream
	case method != methodNone:
		return fmt.Errorf("unknown compression method %d", method)
	}
	buffered := bufio.NewReader(data)
	if err := use(buffered); err != nil {
		return err
	} else if _, err := buffered.ReadByte(); err != io.EOF || data.N != 1 {
		return fmt.Errorf("block does not end after its %d bytes", size)
	}
	return nil
}
