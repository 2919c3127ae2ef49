package stores

import (
	"context"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/s3"
)

// shards is one simulated store made of several processes, so that a benchmark of
// many nodes does not measure one simulator. An object's place depends on the
// first part of its name, which is its database, and on the order of the list.
type shards []objstore.Bucket

func openShards(ctx context.Context, addresses []string) (objstore.Bucket, error) {
	s := make(shards, len(addresses))
	for i, address := range addresses {
		var err error
		if s[i], err = s3.Open(ctx, "s3://shard?endpoint=http://"+address); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s shards) place(name string) int {
	first, _, _ := strings.Cut(name, "/")
	return int(crc32.ChecksumIEEE([]byte(first)) % uint32(len(s)))
}

func (s shards) Create(ctx context.Context, name string, data []byte) error {
	return s[s.place(name)].Create(ctx, name, data)
}

func (s shards) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	return s[s.place(name)].Get(ctx, name, r)
}

func (s shards) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	if strings.Contains(prefix, "/") {
		return s[s.place(prefix)].List(ctx, prefix, after, limit)
	}
	var all []objstore.Entry
	for _, shard := range s {
		some, err := shard.List(ctx, prefix, after, limit)
		if err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	slices.SortFunc(all, func(a, b objstore.Entry) int { return strings.Compare(a.Name, b.Name) })
	return all[:min(len(all), limit)], nil
}

func (s shards) Delete(ctx context.Context, names []string) error {
	byPlace := map[int][]string{}
	for _, name := range names {
		byPlace[s.place(name)] = append(byPlace[s.place(name)], name)
	}
	for place, names := range byPlace {
		if err := s[place].Delete(ctx, names); err != nil {
			return err
		}
	}
	return nil
}
