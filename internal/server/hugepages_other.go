//go:build !linux

package server

func askForHugePages(int) {}
