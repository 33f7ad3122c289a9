/** Returns a cursor without its mark, which differs from network to network. */
export const placeOf = (cursor?: string) => cursor?.replace(/:[0-9a-f]{8}@/, "@");
