package rpc

import (
	"errors"
	"net"
	"sync"
)

// recordBytes is the most that TLS puts in a record. It makes a system call for each.
const recordBytes = 16 << 10

// corkable is a socket, below TLS, that can gather records into one write.
type corkable struct {
	net.Conn
	mu      sync.Mutex // TLS's reader may write too, as when it sends an alert
	corked  bool
	records []byte
}

func (c *corkable) Write(p []byte) (int, error) {
	c.mu.Lock()
	if !c.corked {
		c.mu.Unlock()
		return c.Conn.Write(p)
	}
	defer c.mu.Unlock()
	c.records = append(c.records, p...)
	return len(p), nil
}

func (c *corkable) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = true
}

// uncork writes what has gathered, and whatever is added meanwhile, so that no record overtakes another.
func (c *corkable) uncork() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for sent := 0; sent < len(c.records) && err == nil; {
		unsent := c.records[sent:]
		c.mu.Unlock()
		_, err = c.Conn.Write(unsent)
		c.mu.Lock()
		sent += len(unsent)
	}
	c.corked, c.records = false, c.records[:0]
	if cap(c.records) > keptQueueBytes {
		c.records = nil
	}
	return err
}

// writeAtOnce encrypts a batch, and writes it in one system call.
func (c *Conn) writeAtOnce(batch []byte) error {
	if len(batch) <= recordBytes {
		_, err := c.tls.Write(batch)
		return err
	}
	socket := c.tls.NetConn().(*corkable)
	socket.cork()
	_, err := c.tls.Write(batch)
	return errors.Join(err, socket.uncork())
}
