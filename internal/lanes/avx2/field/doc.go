// Package field is harbor/internal/lanes/field for AVX2. See package avx2.
package field
