// Package backups simulates backups and recoveries over days of virtual time, and crashes them at every step.
// It has only tests: see ../README.md.
package backups
