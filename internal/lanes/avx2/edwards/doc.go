// Package edwards is harbor/internal/lanes/edwards for AVX2. See package avx2.
package edwards
