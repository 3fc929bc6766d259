# Decoding a photo took four times the stated memory

**Found.** A model that tested the programs measured 1,335 MiB for one gray PNG with transparency, and 1,600 MiB after four abandoned
previews, against a stated 384 MiB.

**Cause.** Flattening made two copies of the pixels. The permit for one decoding at a time belonged to the request, which ends before
its thread. The buffers of the decoders of progressive JPEG and WebP did not count toward the limit either.

**Fix.** Flattening works in place, the thread holds the permit, and those buffers count. A large progressive JPEG is decoded at a
quarter of its edges, so that only its coefficients matter.

**Tests.** `memory_beyond_the_decoded_pixels_is_small_or_counts_toward_the_limit`,
`abandoned_request_holds_its_permit_until_the_decoder_ends`.

**Cost.** By calculation, the limit is now 57 megapixels for WebP, 36 with transparency, and 65 to 126 for a progressive JPEG.
