//go:build !linux

package main

import "errors"

func hangDisk(string) (func() bool, error) { return nil, errors.ErrUnsupported }
