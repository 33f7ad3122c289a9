# Encrypted keys

## The problem

An operator's key controls a validator and its stake, and can never be replaced. It lay in `keys/` as 64 hexadecimal
digits, so every backup of a home was a copy of it. The same went for an exchange's cold key.

## The format

| Option | For | Against |
| --- | --- | --- |
| Argon2 and a secretbox from `x/crypto`, in a file of our own | No new dependency | We would design the header, salt and parameters, and only Harbor could open it |
| Ethereum's keystore JSON | Familiar | Its well-kept Go implementation comes with all of go-ethereum |
| The system's keychain | No passphrase to type | A server has none, and it is no file to back up |
| **age, with a passphrase** | A small, specified format with no choices to get wrong. The `age` program opens it without Harbor | scrypt takes 256 MiB for a moment |

Only age was built.

## The public key stays readable

Most commands read keys only to put a name on an address: `balance alice`, `--to bob`, and every table of accounts. With
a bare age file, each would have asked for the passphrase of every key in the home. So the file starts with one line that
has the public key, and `tail -n +2 FILE | age -d` gives the plain file. A second file beside the key was the alternative,
but then a backup of "the key file" would be half of one.

That line is outside the encryption. Opening a key checks it, and `keys import` opens a file before it accepts it, so nobody
can hand over a file that shows one address and holds another. Whoever can write to the home can still change the line, as
they could replace the whole file.

## Signing keys stay plain

A node must come back from a reboot with nobody there, or the validator is banned for downtime. Its passphrase would
lie beside the key. A signing key can also be rotated, and spends nothing.

## When to ask

A prompt in `keys new` would hang scripts that worked before. It asks only when both input and output are a terminal and
`--json` is off, and an empty answer gives a plain key. A supervisor never asks. With `auto_approve` it reads
`HARBOR_PASSPHRASE`, and takes that out of the environment of nodes, since some are builders' programs. That guards against
accidents only: such a program runs as the same user.

The prompt reads in raw mode. The command catches Ctrl-C, so in line mode the read would go on, and a second Ctrl-C would
end the process with the terminal's echo off.
