# A private key that was given in place of an account was printed in the error

**Found by.** An independent tester (a model).

**How it showed.** `network init --fund-file keys/treasury.key` printed all 64 digits. A key that was typed as a name was printed to 40.

**Cause.** The parsers quote what they refuse.

**Fix.** Those of addresses, names, and a table's amounts and titles now use `chain.Quote`, which holds back any text with 48 hexadecimal digits in a row. TypeScript's `parseAddress` does the same. Hiding such digits in every error was not chosen, since hashes and public keys look the same.

**Test.** `TestARefusalRepeatsNoPrivateKey`.

**Cost.** A hash that is given as an address is not repeated either.
