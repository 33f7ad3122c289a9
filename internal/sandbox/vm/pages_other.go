//go:build !linux

package vm

func useHugePages() {}
