/** The accounts that no key controls, by address. Each is chain.ReservedAddress of a purpose, and a Go test compares them. */
export const keylessAccounts = new Map([
  [
    "hb1lxgctd6x6zqg4jda4q6g2r844wsetzz0v0e4sz",
    { name: "fee pool", purpose: "It holds fees on their way to the provider, and there until stakers claim them." },
  ],
  [
    "hb1wetxeyvzp2uhm3cvvn3kcf27lur7n73ucntzf2",
    { name: "stake pool", purpose: "On the provider it holds all stake that is bonded or waits to be paid out." },
  ],
  [
    "hb1fyx7jcl4xqek5d9dgntphmlx4qlu8dr0z0whv9",
    { name: "launch deposits", purpose: "On the provider it holds the deposits of those who launch a ledger." },
  ],
  [
    "hb1rhd0p8y0ed9psq3evwkcg6srgkcf6gtanjrrgv",
    { name: "lending pool", purpose: "On a lending ledger it holds the deposits that are not lent out." },
  ],
  [
    "hb1gr5jg9gx3tnmlvfvyu9ndcr4c42jl5nxgcgc08",
    { name: "other ledgers", purpose: "It stands for the part of a ledger's currency that is held on other ledgers." },
  ],
  [
    "hb1xunk6qrq6s69wjupkdeswz3rj2m3k58hu0hvw6",
    { name: "fee credit", purpose: "It holds what sponsors have put up to pay other accounts' fees." },
  ],
]);

/** Reports whether an account is the one through which funds leave for other ledgers, and arrive. */
export const isAbroad = (account: string) => keylessAccounts.get(account)?.name === "other ledgers";
