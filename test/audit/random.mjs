import { createHash } from 'node:crypto';

export const createArray = (length, createElement = (index) => index) => Array.from({ length }, (_, index) => createElement(index));

// Random is a seeded generator: SHA-256 of the seed and a counter.
export class Random {
  #seed;
  #counter = 0;

  constructor(seed) {
    this.#seed = seed;
  }

  drawBytes() {
    return createHash('sha256').update(`${this.#seed}/${this.#counter++}`).digest();
  }

  // Both bounds are inclusive.
  drawInteger(minimum, maximum) {
    return minimum + (this.drawBytes().readUIntBE(0, 6) % (maximum - minimum + 1));
  }

  drawElement(elements) {
    return elements[this.drawInteger(0, elements.length - 1)];
  }

  // Returns up to count distinct elements, in random order.
  drawSample(elements, count = elements.length) {
    const remaining = [...elements];
    return createArray(Math.min(count, elements.length), () => remaining.splice(this.drawInteger(0, remaining.length - 1), 1)[0]);
  }
}
