package rpc

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
)

// A frame is | length uint32 | bytes |.
const (
	headerBytes = 4
	// pingLength is no frame's length. It stands alone, and its reader passes over it.
	pingLength = math.MaxUint32
	// keptBytes is the largest buffer that is kept between frames.
	keptBytes = 16 << 10
)

// framer cuts a sequence of bytes into frames.
type framer struct {
	wire   io.ReadWriter
	header [headerBytes]byte
	buffer []byte
	pinged bool // a ping has been read
}

func newFramer(wire io.ReadWriter) framer {
	return framer{wire: wire, buffer: make([]byte, headerBytes, 256)}
}

// Frame returns an empty frame, to be appended to and sent.
func (f *framer) Frame() []byte { return f.buffer[:headerBytes] }

// Send sends a frame that began as the result of Frame.
func (f *framer) Send(frame []byte) error {
	if len(frame) > math.MaxInt32 {
		return fmt.Errorf("a message of %d bytes is too large to send to another node", len(frame))
	}
	if cap(frame) <= keptBytes {
		f.buffer = frame
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-headerBytes))
	_, err := f.wire.Write(frame)
	return err
}

// Receive returns the next frame, which the caller may keep.
func (f *framer) Receive() ([]byte, error) { return f.ReceiveWithin(nil) }

// ReceiveWithin is Receive, but first passes the frame's size to admit, which may wait for memory.
func (f *framer) ReceiveWithin(admit func(bytes int) error) ([]byte, error) {
	size, err := f.nextLength()
	if err != nil {
		return nil, err
	}
	if admit != nil {
		if err := admit(size); err != nil {
			return nil, err
		}
	}
	frame := make([]byte, size)
	_, err = io.ReadFull(f.wire, frame)
	return frame, err
}

func (f *framer) nextLength() (int, error) {
	for {
		if _, err := io.ReadFull(f.wire, f.header[:]); err != nil {
			return 0, err
		} else if length := binary.LittleEndian.Uint32(f.header[:]); length != pingLength {
			return int(length), nil
		}
		f.pinged = true
	}
}

func (f *framer) ping() error {
	_, err := f.wire.Write(binary.LittleEndian.AppendUint32(nil, pingLength))
	return err
}

// Discard skips the rest of a frame of so many bytes, which ReceiveWithin did not admit.
func (f *framer) Discard(bytes int) error {
	_, err := io.CopyN(io.Discard, f.wire, int64(bytes))
	return err
}

// SendJSON sends v as one frame.
func (f *framer) SendJSON(v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return f.Send(append(f.Frame(), data...))
}

// ReceiveJSON decodes the next frame into v.
func (f *framer) ReceiveJSON(v any) error {
	frame, err := f.Receive()
	if err != nil {
		return err
	}
	return json.Unmarshal(frame, v)
}
