// A game's wallet for the browser. The player's passkey owns the account, and is asked once a visit.
// A session key, which no script can read, signs the moves. The studio pays the fees.

import { accounts, Passkey, webCryptoSigner } from "@harbor/client";

const dayMs = 24 * 60 * 60 * 1000;

/**
 * Returns the player's address, and a function that plays operations.
 * `askStudio` takes a transaction to the studio's server, and returns it with the payer's signature.
 */
export async function openWallet(game, studio, askStudio) {
  const stored = localStorage.getItem("passkey");
  const passkey = stored ? new Passkey(JSON.parse(stored)) : await Passkey.create({ site: game.name, user: "player" });
  localStorage.setItem("passkey", JSON.stringify(passkey));

  const send = async (signer, operations) =>
    game.send(await askStudio(await game.sign(signer, { operations, account: passkey.address, payer: studio })));

  const session = await webCryptoSigner(await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]));
  const grant = accounts.grant({
    key: session.address,
    untilMs: Date.now() + dayMs,
    operations: ["buy"],
    budgets: [{ asset: game.domain.ledger_id, amount: 500 }],
  });
  // The keys of earlier visits are gone, and an account has room for only a few.
  const { sessions } = await game.queryUnverified("harbor-account", { account: passkey.address });
  const { failure } = await send(passkey, [...sessions.map(({ key }) => accounts.revoke(key)), grant]);
  if (failure) throw new Error(`no session could begin: ${failure}`);

  return { address: passkey.address, play: (...operations) => send(session, operations) };
}
